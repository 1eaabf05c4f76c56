package io.keylane.engine.output;

import io.keylane.protocol.message.ControlMessage.Assignment;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The takeovers of one stream, one <b>step</b> per attempt with unpublished output. There are several only after
 * {@link io.keylane.protocol.DeferredOutput}. Each later step is that of a command, which had only stream 0 and may have
 * stored no start marker. Thread ownership: the main loop.
 */
final class TakeoverSequence {
    private final List<Assignment> steps;
    private final int streamIndex;
    private final DestinationTag tag;
    private final List<StreamTakeover> takeovers;

    /** {@code steps} are those of {@link #listSteps}. */
    TakeoverSequence(
            List<Assignment> steps, int streamIndex, DestinationTag tag, IntFunction<StreamTakeover> takeoverFactory) {
        this.steps = steps;
        this.streamIndex = streamIndex;
        this.tag = tag;
        takeovers = IntStream.range(0, steps.size()).mapToObj(takeoverFactory).toList();
    }

    static List<Assignment> listSteps(Assignment assignment) {
        return Stream.concat(
                        assignment.takeover().deferredOutputs().stream().map(assignment::withParentOutput),
                        Stream.of(assignment))
                .toList();
    }

    /** Any thread may call it. */
    boolean isReplayable(StreamProgress progress) {
        return takeovers.stream().anyMatch(takeover -> takeover.isReplayable(progress));
    }

    @Nullable
    String findRetirement(StreamProgress progress) {
        return takeovers.get(0).findRetirement(progress);
    }

    @Nullable
    String findStoredConflict(Optional<StreamProgress> storedProgress) {
        return takeovers.get(findFirstStep(storedProgress)).findStoredConflict(storedProgress);
    }

    /** All streams must have finished the earlier steps, because a key may have been in any of them. */
    void resumeStep(int stepIndex, Optional<StreamProgress> storedProgress, Consumer<String> onConflict) {
        int firstIndex = findFirstStep(storedProgress);
        StreamTakeover takeover = takeovers.get(stepIndex);
        if (stepIndex == firstIndex) {
            takeover.resumeFromProgress(storedProgress, onConflict);
        } else if (stepIndex > firstIndex && streamIndex == 0) {
            // A job with deferred output keeps its version, and so its tags.
            var startMarker = new StreamProgress(
                    steps.get(stepIndex).parent().attempt(),
                    steps.get(stepIndex - 1).parent().epoch() + 1,
                    0,
                    0,
                    tag);
            takeover.resumeFromProgress(Optional.of(startMarker), onConflict);
        } else {
            takeover.skipTakeover();
        }
    }

    /** Returns the step to which {@code storedProgress} belongs. */
    private int findFirstStep(Optional<StreamProgress> storedProgress) {
        StreamProgress progress = storedProgress.orElse(null);
        int index = 0;
        while (progress != null
                && progress.attempt() != StreamProgress.RESERVED_ATTEMPT
                && index + 1 < steps.size()
                && progress.attempt() >= steps.get(index + 1).parent().attempt()
                && progress.epoch() > steps.get(index).parent().epoch()) {
            index++;
        }
        return index;
    }
}
