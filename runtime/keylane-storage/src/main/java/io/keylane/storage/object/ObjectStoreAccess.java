package io.keylane.storage.object;

import io.keylane.node.config.Configuration;
import io.keylane.storage.object.ObjectStore.ObjectStoreFactory;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A process's {@link ObjectStore}, which is opened at its first use, and the threads for its blocking calls. Thread-safe. */
public final class ObjectStoreAccess {
    public static final ObjectStoreAccess NONE = new ObjectStoreAccess(
            serverName -> {
                throw new ObjectStoreException("This process has no client for object storage");
            },
            Runnable::run);

    private static final String CLIENT_DIRECTORY = "s3";

    public interface StoreOpener {
        /** See {@link ObjectStoreFactory#openStore}. */
        ObjectStore openStore(@Nullable String serverName) throws IOException;
    }

    private final StoreOpener opener;
    private final Executor executor;
    private @Nullable ObjectStore store;

    /** The tasks of {@code executor} wait for each other, so it must not queue them. */
    public ObjectStoreAccess(StoreOpener opener, Executor executor) {
        this.opener = opener;
        this.executor = executor;
    }

    /** The threads are daemons, so that a server which does not answer cannot delay the end of the process. */
    public static ObjectStoreAccess fromConfiguration(Configuration configuration) {
        return new ObjectStoreAccess(
                serverName -> loadFactory().openStore(configuration, serverName),
                Executors.newCachedThreadPool(task -> {
                    Thread thread = new Thread(task, "object-transfer");
                    thread.setDaemon(true);
                    return thread;
                }));
    }

    /** The client's jars are on no class path, where they would hide a job's own version of them. */
    private static ObjectStoreFactory loadFactory() throws IOException {
        String homeDirectory = System.getProperty("keylane.home");
        List<URL> jars = new ArrayList<>();
        if (homeDirectory != null) {
            try (DirectoryStream<Path> files =
                    Files.newDirectoryStream(Path.of(homeDirectory, CLIENT_DIRECTORY), "*.jar")) {
                for (Path file : files) {
                    jars.add(file.toUri().toURL());
                }
            }
        }
        var loader = new URLClassLoader(jars.toArray(URL[]::new), ObjectStore.class.getClassLoader());
        return ServiceLoader.load(ObjectStoreFactory.class, loader)
                .findFirst()
                .orElseThrow(() -> new ObjectStoreException("The installation lacks the jar keylane-s3"));
    }

    public synchronized ObjectStore getStore() throws IOException {
        if (store == null) {
            store = opener.openStore(null);
        }
        return store;
    }

    /** Returns the access to the server with {@code serverName}, with the same protocol and credentials. */
    public ObjectStoreAccess selectServer(String serverName) {
        return new ObjectStoreAccess(unused -> opener.openStore(serverName), executor);
    }

    public Executor getExecutor() {
        return executor;
    }
}
