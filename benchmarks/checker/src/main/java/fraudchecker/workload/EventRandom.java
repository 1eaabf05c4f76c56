package fraudchecker.workload;

import fraudchecker.util.Hashing;

/** A counter-based random number generator: each value is a pure function of seed, stream and event index. */
final class EventRandom {
    enum Stream {
        CARD,
        MERCHANT,
        AMOUNT,
        LARGE_AMOUNT,
        COUNTRY,
        DISORDER,
        SCENARIO,
        TARGET,
        REFUND_AMOUNT,
        BOUNDARY_OFFSET,
        INVALID,
        ENCODING,
        FAVORITE_CHOICE,
        FAVORITE_MERCHANT
    }

    private final long[] streamSeeds = new long[Stream.values().length];

    EventRandom(long seed) {
        for (int index = 0; index < streamSeeds.length; index++) {
            streamSeeds[index] = Hashing.addLong(seed, index);
        }
    }

    /** Returns a value in [0, 1). */
    double drawDouble(Stream stream, long eventIndex) {
        return (Hashing.addLong(streamSeeds[stream.ordinal()], eventIndex) >>> 11) * 0x1.0p-53;
    }

    /** Returns a value in [0, bound). */
    long drawLong(Stream stream, long eventIndex, long bound) {
        return (long) (drawDouble(stream, eventIndex) * bound);
    }
}
