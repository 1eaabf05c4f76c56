package io.keylane.transfer.savepoint;

import io.keylane.node.StartupException;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs commands on one object store, one request at a time and in an order that a seed determines. It pauses and kills commands, and delays,
 * repeats and fails their writes. A delayed write is applied later, even after its retry has succeeded or its command has ended.
 *
 * <p>Thread ownership: each command has a thread, but only one of those, or the caller, runs at a time.
 */
final class CommandInterleaver {
    private static final double FAULT_PROBABILITY = 0.04;
    private static final double KILL_PROBABILITY = 0.002;
    private static final int MAX_PAUSE_STEP_COUNT = 1000;

    interface Command {
        void runCommand(MemoryObjectStore store) throws IOException;
    }

    private record DelayedWrite(long dueStep, Runnable write) {}

    private final MemoryObjectStore server;
    private final Random random;
    private final Semaphore callerTurn = new Semaphore(0);
    private final List<CommandProcess> processes = new ArrayList<>();
    private final List<DelayedWrite> delayedWrites = new ArrayList<>();
    private long stepCount;
    private boolean hasWritten;
    private @Nullable Throwable unexpectedFailure;

    CommandInterleaver(MemoryObjectStore server, Random random) {
        this.server = server;
        this.random = random;
    }

    int getCommandCount() {
        return processes.size();
    }

    boolean isIdle() {
        return processes.isEmpty() && delayedWrites.isEmpty();
    }

    /** Runs {@code command} up to its first request. */
    void startCommand(Command command) {
        CommandProcess process = new CommandProcess();
        processes.add(process);
        Thread thread = new Thread(() -> {
            try {
                command.runCommand(process);
            } catch (IOException | StartupException failureWithExitCode1) {
                // The command has confirmed nothing.
            } catch (RuntimeException | Error failure) {
                unexpectedFailure = failure;
            }
            processes.remove(process);
            callerTurn.release();
        });
        thread.setDaemon(true);
        thread.start();
        callerTurn.acquireUninterruptibly();
    }

    /** Applies one delayed write or one request, unless all are paused. Returns whether it has changed an object or ended a command. */
    boolean runStep() {
        stepCount++;
        int commandCount = processes.size();
        hasWritten = false;
        Optional<DelayedWrite> dueWrite = delayedWrites.stream()
                .filter(write -> write.dueStep <= stepCount)
                .findFirst();
        List<CommandProcess> runnable = processes.stream()
                .filter(process -> process.resumeStep <= stepCount)
                .toList();
        if (dueWrite.isPresent()) {
            delayedWrites.remove(dueWrite.get());
            dueWrite.get().write.run();
        } else if (!runnable.isEmpty()) {
            runnable.get(random.nextInt(runnable.size())).turn.release();
            callerTurn.acquireUninterruptibly();
        }
        if (unexpectedFailure != null) {
            throw new AssertionError("A command has crashed", unexpectedFailure);
        }
        return hasWritten || processes.size() < commandCount;
    }

    private long selectLaterStep() {
        return stepCount + 1 + random.nextInt(MAX_PAUSE_STEP_COUNT);
    }

    private final class CommandProcess extends MemoryObjectStore {
        final Semaphore turn = new Semaphore(0);

        /** Most commands run undisturbed, so that they can overtake a delayed one. */
        final double faultFactor = random.nextInt(3) == 0 ? 1.5 : 0;

        long resumeStep;
        boolean isKilled;

        CommandProcess() {
            super(server);
        }

        /** The races are between a check and the write that depends on it, so pauses before writes are more frequent. */
        private void waitForTurn(double pauseProbability) throws IOException {
            if (!isKilled) {
                resumeStep = random.nextDouble() < faultFactor * pauseProbability ? selectLaterStep() : 0;
                callerTurn.release();
                turn.acquireUninterruptibly();
                isKilled = random.nextDouble() < KILL_PROBABILITY;
            }
            if (isKilled) {
                throw new ObjectStoreException("The command was killed");
            }
        }

        @Override
        void beginRead(ObjectName name) throws IOException {
            waitForTurn(0.005);
        }

        @Override
        void sendWrite(ObjectName name, Runnable change) throws IOException {
            Runnable write = () -> {
                hasWritten = true;
                change.run();
            };
            boolean isManifest = name.key().endsWith(SavepointManifest.FILE_NAME);
            boolean isDeletion = objects.containsKey(name) && name.key().endsWith(".run");
            waitForTurn(isManifest ? 0.4 : isDeletion ? 0.3 : 0.05);
            while (random.nextDouble() < faultFactor * (isManifest ? 8 : 1) * FAULT_PROBABILITY) {
                switch (random.nextInt(3)) {
                    case 0 -> write.run();
                    case 1 -> delayedWrites.add(new DelayedWrite(selectLaterStep(), write));
                    default -> {}
                }
                if (random.nextInt(4) == 0) {
                    throw new ObjectStoreException("No attempt to write %s was answered".formatted(name));
                }
                waitForTurn(0.1);
            }
            write.run();
        }
    }
}
