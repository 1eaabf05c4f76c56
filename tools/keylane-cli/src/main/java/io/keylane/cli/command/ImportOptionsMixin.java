package io.keylane.cli.command;

import io.keylane.transfer.state.ImportOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code state import} and {@code cluster start --import}. */
final class ImportOptionsMixin {
    @Option(
            names = "--lower-watermark",
            paramLabel = "TIME",
            description = "Lowers the imported watermarks, as state lower-watermark does.")
    @Nullable
    String maxWatermarkText;

    @Option(
            names = "--unchanged-job",
            description =
                    "Confirms that this version of the job wrote the export of release 0.1.0 or 0.2.0, with these offsets.")
    boolean isJobUnchanged;

    ImportOptions toOptions() {
        return new ImportOptions(
                maxWatermarkText == null
                        ? null
                        : StateCommand.parseTime(maxWatermarkText).toEpochMilli(),
                isJobUnchanged);
    }
}
