package dev.waybill.common.setting;

import java.util.function.Function;

/** A query setting. {@code parser} throws IllegalArgumentException for an invalid value. */
public record Setting<T>(
    String key, String defaultText, Function<String, T> parser, String description) {}
