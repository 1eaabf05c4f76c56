package fraudchecker.distributed.log;

/** One of {@code count} equal ranges of the partitions. */
public record Share(int index, int count) {
    public Share {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "--share %d/%d: the index must be at least 0 and below the count".formatted(index, count));
        }
    }

    public static Share parseText(String text) {
        if (!text.matches("\\d{1,6}/\\d{1,6}")) {
            throw new IllegalArgumentException("--share " + text + " does not have the form INDEX/COUNT");
        }
        String[] parts = text.split("/", 2);
        return new Share(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    }

    public boolean containsPartition(int partition, int partitionCount) {
        return (long) partition * count / partitionCount == index;
    }
}
