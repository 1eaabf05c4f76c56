package io.keylane.store.run;

/** What the manifest stores of a run: the location of its directory, and the random salt of its checksums. */
public record RunReference(long address, int directoryBytes, int salt) {
    /** Up to manifest version 4, stands for a run that could not be opened. Opening it fails too, whatever the data file holds by then. */
    public static final RunReference LOST = new RunReference(0, 0, 0);
}
