package dev.waybill.benchmark.scale;

import picocli.CommandLine.Command;

/** {@code bin/benchmark scale}. */
@Command(
    name = "scale",
    description = "Measures wide shuffles on many workers.",
    subcommands = {ForcedQueryCommand.class, SimulatedScaleCommand.class, EncodingsCommand.class})
public final class ScaleCommand {}
