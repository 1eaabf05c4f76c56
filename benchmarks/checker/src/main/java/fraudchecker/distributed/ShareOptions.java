package fraudchecker.distributed;

import fraudchecker.distributed.log.Share;
import picocli.CommandLine.Option;

final class ShareOptions {
    @Option(
            names = "--share",
            defaultValue = "0/1",
            paramLabel = "INDEX/COUNT",
            description = "This process's share of the partitions.")
    String share;

    Share getShare() {
        return Share.parseText(share);
    }
}
