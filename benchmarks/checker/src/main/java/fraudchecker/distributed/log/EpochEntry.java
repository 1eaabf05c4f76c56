package fraudchecker.distributed.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * One published epoch of one lane, from the {@code /epochs} of its worker.
 *
 * @param attempt the one in which the lane started on {@code host}
 * @param endMs by phase, the time from the trigger to its end
 */
public record EpochEntry(String host, int attempt, int lane, long triggerMs, List<Integer> endMs) {
    public static final List<String> PHASES =
            List.of("barrier", "alignment", "drain", "staging", "commit", "publication");

    private static final int FIRST_PHASE_COLUMN = 4;

    /** Reads the files {@code epochs-HOST.csv}, whose columns are the host, the attempt, the lane, the trigger and the phases. */
    public static List<EpochEntry> readEntries(List<Path> directories) throws IOException {
        return LogFile.readLines(directories, "epochs-", ".csv", EpochEntry::parseLine);
    }

    public int getDurationMs(int phaseIndex) {
        return endMs.get(phaseIndex) - (phaseIndex == 0 ? 0 : endMs.get(phaseIndex - 1));
    }

    private static EpochEntry parseLine(String line) {
        String[] columns = line.split(",", -1);
        if (columns.length != FIRST_PHASE_COLUMN + PHASES.size()) {
            throw new IllegalArgumentException(
                    "the epoch '%s' does not have %d columns".formatted(line, FIRST_PHASE_COLUMN + PHASES.size()));
        }
        return new EpochEntry(
                columns[0].intern(),
                Integer.parseInt(columns[1]),
                Integer.parseInt(columns[2]),
                Long.parseLong(columns[3]),
                Arrays.stream(columns)
                        .skip(FIRST_PHASE_COLUMN)
                        .map(Integer::valueOf)
                        .toList());
    }
}
