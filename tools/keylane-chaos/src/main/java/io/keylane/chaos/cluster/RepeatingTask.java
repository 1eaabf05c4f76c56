package io.keylane.chaos.cluster;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Repeats an action on its own thread. {@link #stopTask} reports the exception that ended it, if any. */
public final class RepeatingTask {
    private final String name;
    private final CountDownLatch stopRequest = new CountDownLatch(1);
    private final FutureTask<Void> result;

    public RepeatingTask(String name, Duration pause, Action action) {
        this.name = name;
        result = new FutureTask<>(() -> {
            do {
                action.runAction();
            } while (!stopRequest.await(pause.toMillis(), TimeUnit.MILLISECONDS));
            return null;
        });
        Thread thread = new Thread(result, name);
        thread.setDaemon(true);
        thread.start();
    }

    /** Returns when the current repetition has ended. */
    public void stopTask() throws InterruptedException {
        stopRequest.countDown();
        try {
            result.get();
        } catch (ExecutionException exception) {
            throw new IllegalStateException("The thread %s failed".formatted(name), exception);
        }
    }
}
