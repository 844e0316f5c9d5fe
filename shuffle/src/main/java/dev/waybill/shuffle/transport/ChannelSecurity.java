package dev.waybill.shuffle.transport;

import io.netty.channel.Channel;
import java.util.function.Consumer;

/** Adds authentication and encryption as the first handlers of shuffle connections. */
public record ChannelSecurity(
    Consumer<Channel> serverInitializer, Consumer<Channel> clientInitializer) {}
