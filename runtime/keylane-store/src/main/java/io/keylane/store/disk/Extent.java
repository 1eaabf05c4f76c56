package io.keylane.store.disk;

/** An immutable range of the data file, and what the disk last learned about its pages. */
public class Extent {
    /** Whether the operating system's page cache holds all pages of an extent. */
    public enum Residency {
        UNKNOWN,
        CACHED,
        LOADING,
        UNCACHED
    }

    private static final Residency[] RESIDENCIES = Residency.values();

    public final long address;
    public final int byteCount;

    /** These only select the cheapest way to read, so races are harmless. An ordinal needs no write barrier. */
    private byte residency;

    private int checkTimeMillis;

    public Extent(long address, int byteCount) {
        this.address = address;
        this.byteCount = byteCount;
    }

    public final Residency getResidency() {
        return RESIDENCIES[residency];
    }

    /** Returns the time since {@link #setResidency}. It wraps around after 49 days. */
    public final long getResidencyAgeMillis(long nowMillis) {
        return Integer.toUnsignedLong((int) nowMillis - checkTimeMillis);
    }

    @SuppressWarnings("EnumOrdinal")
    public final void setResidency(Residency newResidency, long nowMillis) {
        residency = (byte) newResidency.ordinal();
        checkTimeMillis = (int) nowMillis;
    }
}
