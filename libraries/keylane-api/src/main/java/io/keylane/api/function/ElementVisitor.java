package io.keylane.api.function;

/** Receives the elements of a list or map from {@link KeyContext#forEachElement}. */
@FunctionalInterface
public interface ElementVisitor<E, O> {
    /** Returns whether the iteration continues. It may write and emit, but not call {@code continueWith}. */
    boolean visitElement(E element, KeyContext<O> context);
}
