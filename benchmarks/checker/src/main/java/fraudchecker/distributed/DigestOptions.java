package fraudchecker.distributed;

import java.nio.file.Path;
import picocli.CommandLine.Option;

final class DigestOptions {
    @Option(
            names = "--sample",
            defaultValue = "0.05",
            description = "The share of the keys whose values are all checked. Equal for models and watchers.")
    double sampleShare;

    @Option(names = "--output-directory", required = true, description = "Receives this process's log.")
    Path outputDirectory;
}
