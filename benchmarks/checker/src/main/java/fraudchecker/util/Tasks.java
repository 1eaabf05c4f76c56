package fraudchecker.util;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

public final class Tasks {
    private Tasks() {}

    /** Distributes {@code items} over at most {@code maxGroupCount} non-empty groups. */
    public static <T> List<List<T>> splitRoundRobin(List<T> items, int maxGroupCount) {
        List<List<T>> groups = new ArrayList<>();
        for (int index = 0; index < items.size(); index++) {
            if (index < maxGroupCount) {
                groups.add(new ArrayList<>());
            }
            groups.get(index % maxGroupCount).add(items.get(index));
        }
        return groups;
    }

    /** Returns the results in completion order. The first failure interrupts the other tasks and is rethrown. */
    public static <T> List<T> runInParallel(int threadCount, List<Callable<T>> tasks) throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            CompletionService<T> completions = new ExecutorCompletionService<>(executor);
            tasks.forEach(completions::submit);
            List<T> results = new ArrayList<>();
            while (results.size() < tasks.size()) {
                results.add(completions.take().get());
            }
            return results;
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof Exception cause ? cause : exception;
        } finally {
            executor.shutdownNow();
        }
    }
}
