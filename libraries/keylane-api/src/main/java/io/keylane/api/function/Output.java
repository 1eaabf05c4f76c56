package io.keylane.api.function;

/** Receives the non-null results of a function. */
public interface Output<T> {
    void emit(T record);

    <S> void emit(SideOutput<S> tag, S record);
}
