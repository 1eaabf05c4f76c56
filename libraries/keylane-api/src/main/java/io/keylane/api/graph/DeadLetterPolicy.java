package io.keylane.api.graph;

import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.CodecException;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Selects the exceptions that discard their record as a dead letter, which goes to {@code tag}. */
public record DeadLetterPolicy(SideOutput<DeadLetter> tag, Predicate<? super Exception> isInvalidRecord) {
    /** Causes may form a cycle. */
    private static final int MAX_CAUSE_COUNT = 32;

    public DeadLetterPolicy {
        Objects.requireNonNull(tag, "tag");
        Objects.requireNonNull(isInvalidRecord, "isInvalidRecord");
    }

    /** Returns whether the {@code exception} of a step, or else the job's predicate, declares the step's {@code input} invalid. */
    public boolean acceptsException(Exception exception, Supplier<?> input) {
        Exception thrown = CodecException.unwrapException(exception);
        return !isExcluded(thrown) && (InvalidRecordException.isDeclaredBy(thrown, input) || testPredicate(thrown));
    }

    /** A call of {@link SourceOutput#rejectRecord} is itself a declaration, unless it only relays a decoder's exception. */
    public boolean acceptsRejection(Exception failure, Supplier<?> input) {
        return failure instanceof CodecException ? acceptsException(failure, input) : !isExcluded(failure);
    }

    private boolean testPredicate(Exception exception) {
        try {
            return isInvalidRecord.test(exception);
        } catch (Exception predicateFailure) {
            throw new UnattributedException(predicateFailure);
        }
    }

    /** These declare that the record may be valid, also if a function has wrapped them. */
    private static boolean isExcluded(Throwable exception) {
        return Stream.iterate(exception, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_COUNT)
                .anyMatch(cause ->
                        cause instanceof UnattributedException || cause instanceof ConnectorUnavailableException);
    }
}
