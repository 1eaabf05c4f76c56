package io.keylane.testing;

import io.keylane.api.broadcast.BroadcastState;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Implements the engine's interfaces dynamically, so that the harness need not list their methods. */
final class Proxies {
    /** The default methods that the engine overrides. */
    private static final Set<String> OVERRIDDEN_NAMES = Set.of(
            "getRestoredCleanupWatermark",
            "isEndOfInput",
            "isSpeculative",
            "countRecord",
            "runOutputStep",
            "removeRange",
            "emitAsync",
            "setDeadLetterInput",
            "getRecordLocation",
            "resumeRecord",
            "runDespiteDeadLetter",
            "getMaxMissedEventTime",
            "getExpiryWatermark");

    private Proxies() {}

    /** Default methods that only combine other methods run on the proxy. {@code handler} receives all other calls. */
    static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        InvocationHandler dispatcher = (proxy, method, arguments) -> method.isDefault() && !isOverridden(method)
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : handler.invoke(proxy, method, arguments);
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, dispatcher));
    }

    private static boolean isOverridden(Method method) {
        return OVERRIDDEN_NAMES.contains(method.getName())
                || List.of(method.getParameterTypes()).contains(BroadcastState.class);
    }

    /** Throws the method's own exception. */
    static @Nullable Object invokeMethod(Object target, Method method, Object @Nullable [] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException exception) {
            throw Objects.requireNonNull(exception.getCause());
        }
    }
}
