package io.keylane.chaos.cluster;

import fraudchecker.util.Tasks;
import java.util.List;
import java.util.concurrent.Callable;

/** A step of a fault, which blocks until it has ended. */
public interface Action {
    void runAction() throws Exception;

    /** Runs each action on its own thread. The first failure interrupts the others. */
    static void runConcurrently(List<Action> actions) throws Exception {
        Tasks.runInParallel(
                actions.size(),
                actions.stream()
                        .<Callable<Action>>map(action -> () -> {
                            action.runAction();
                            return action;
                        })
                        .toList());
    }
}
