package io.keylane.simulation.cluster;

import io.keylane.simulation.check.PromiseChecker;

/** A failure that the simulation causes. Any other exception that ends an attempt is a bug. */
public final class InjectedFault extends RuntimeException {
    private static final long serialVersionUID = 1;

    InjectedFault(String message) {
        super(PromiseChecker.INJECTED_FAULT_MARKER + ": " + message, null, false, false);
    }
}
