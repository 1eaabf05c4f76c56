package io.keylane.cli.command;

import io.keylane.transfer.savepoint.OffsetTranslation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a restore whose input is a copy of the savepoint's. */
final class OffsetTranslationOptions {
    @Option(
            names = "--translate-offsets",
            description = "Finds the offsets of a portable savepoint in a mirror of its input.")
    boolean usesFingerprints;

    @Option(
            names = "--source-offsets",
            paramLabel = "FILE",
            description = "The savepoint's offsets in a mirror of its input, in the format of 'savepoint offsets'.")
    @Nullable
    Path offsetsFile;

    @Option(
            names = "--merge-partitions",
            description =
                    "Accepts that a mirror's added partitions are merged by timestamps, even if the addition was planned.")
    boolean mergesPartitions;

    @Option(
            names = "--drop-skips",
            description = "Ends each skip that the job has yet to pass, if its record is not found in the mirror.")
    boolean dropsSkips;

    boolean isPresent() {
        return usesFingerprints || offsetsFile != null;
    }

    OffsetTranslation readTranslation() throws IOException {
        return new OffsetTranslation(
                usesFingerprints,
                offsetsFile == null ? List.of() : OffsetTranslation.readOffsets(offsetsFile),
                mergesPartitions,
                dropsSkips);
    }
}
