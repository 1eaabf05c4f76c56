package io.keylane.testing;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** Implements the engine's interfaces dynamically, so that the harness need not list their methods. */
final class Proxies {
    private Proxies() {}

    static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return createProxy(type, type, handler);
    }

    /** Default methods that {@code implementation} does not override run on the proxy. {@code handler} receives the other calls. */
    static <T> T createProxy(Class<T> type, Class<?> implementation, InvocationHandler handler) {
        InvocationHandler dispatcher = (proxy, method, arguments) -> method.isDefault()
                        && implementation
                                .getMethod(method.getName(), method.getParameterTypes())
                                .isDefault()
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : handler.invoke(proxy, method, arguments);
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, dispatcher));
    }
}
