package io.keylane.admin;

import java.util.concurrent.CompletableFuture;

/** Runs an action once, on {@link #close} or when a signal such as SIGINT ends the JVM, unless it is cancelled. */
public final class ExitAction implements AutoCloseable {
    private final Runnable action;
    private final Thread shutdownHook = new Thread(this::runOnce, "exit-action");
    private volatile boolean isPending = true;

    public ExitAction(Runnable action) {
        this.action = action;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Runs {@code operation} to its end, even if a signal such as SIGTERM arrives. It must create no {@code ExitAction}. */
    @SuppressWarnings("try") // The resource only registers the shutdown hook.
    public static void runUninterruptibly(String description, Runnable operation) {
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        try (var delay = new ExitAction(() -> {
            if (!end.isDone()) {
                System.err.printf("Finishing %s before the exit.%n", description);
                end.join();
            }
        })) {
            try {
                operation.run();
            } finally {
                end.complete(true);
            }
        }
    }

    /** Returns whether the action has neither started nor been cancelled. */
    public boolean isPending() {
        return isPending;
    }

    public synchronized void cancelAction() {
        isPending = false;
    }

    @Override
    public void close() {
        runOnce();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException shutdownInProgress) {
            // The hook has started, and finds that the action is no longer pending.
        }
    }

    private synchronized void runOnce() {
        if (isPending) {
            isPending = false;
            action.run();
        }
    }
}
