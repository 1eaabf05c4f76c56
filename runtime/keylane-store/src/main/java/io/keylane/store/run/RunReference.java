package io.keylane.store.run;

/** What the manifest stores of a run: the location of its directory, and the random salt of its checksums. */
public record RunReference(long address, int directoryBytes, int salt) {}
