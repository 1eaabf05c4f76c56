package io.keylane.testing;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** Implements the engine's interfaces dynamically, so that the harness need not list their methods. */
final class Proxies {
    private Proxies() {}

    /** {@code handler} receives the calls of abstract methods. Default methods run on the proxy. */
    static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        InvocationHandler dispatcher = (proxy, method, arguments) -> method.isDefault()
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : handler.invoke(proxy, method, arguments);
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, dispatcher));
    }
}
