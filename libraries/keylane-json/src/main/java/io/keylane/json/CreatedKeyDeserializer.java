package io.keylane.json;

import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.StdKeyDeserializer;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** Passes on the exception of a map key's constructor or factory method, which Jackson replaces by a parse error. */
final class CreatedKeyDeserializer extends KeyDeserializer {
    private final StdKeyDeserializer delegate;
    private final Method parseMethod;

    CreatedKeyDeserializer(StdKeyDeserializer delegate) {
        this.delegate = delegate;
        try {
            parseMethod =
                    StdKeyDeserializer.class.getDeclaredMethod("_parse", String.class, DeserializationContext.class);
        } catch (NoSuchMethodException exception) {
            throw new LinkageError("This version of Jackson lacks StdKeyDeserializer._parse", exception);
        }
        parseMethod.setAccessible(true);
    }

    @Override
    public @Nullable Object deserializeKey(String text, DeserializationContext context) throws IOException {
        Object key;
        try {
            key = parseMethod.invoke(delegate, text, context);
        } catch (ReflectiveOperationException exception) {
            Throwable failure = exception;
            while (failure instanceof InvocationTargetException wrapper) {
                failure = wrapper.getTargetException();
            }
            throw context.instantiationException(
                    delegate.getKeyClass(), ClassUtil.throwIfIOE(ClassUtil.throwIfError(failure)));
        }
        boolean acceptsNull = delegate.getKeyClass().isEnum()
                && context.isEnabled(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_AS_NULL);
        return key != null || acceptsNull
                ? key
                : context.handleWeirdKey(delegate.getKeyClass(), text, "the key is null");
    }
}
