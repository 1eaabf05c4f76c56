package io.keylane.node;

import io.keylane.node.admin.AdminHandler;
import io.keylane.node.admin.AdminResponse;
import io.keylane.node.admin.AdminServer;
import io.keylane.node.admin.AdminTarget;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.security.CertificateScope;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.node.transport.NetworkFaults;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.runtime.Environment;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hosts one {@link NodeRole}, with its data directory, transport, metrics and admin server. */
public final class NodeProcess implements NodeContext, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(20);

    private final Configuration configuration;
    private final Consumer<Throwable> failureHandler;
    private final NodeEnvironment environment;
    private final boolean isDataFromEarlierRelease;
    private final String clusterId;
    private final AdminServer adminServer;
    private final PrometheusMeterRegistry meterRegistry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    /** In the order of closing, which is the reverse of opening. */
    private final Deque<AutoCloseable> resources;

    private NodeProcess(
            NodeRole role,
            Configuration configuration,
            Consumer<Throwable> failureHandler,
            Deque<AutoCloseable> resources) {
        this.configuration = configuration;
        this.failureHandler = failureHandler;
        this.resources = resources;
        // Reports a missing setting before anything is created.
        CommonSettings.ALL.forEach(configuration::get);
        boolean isTlsEnabled = CommonSettings.isTlsEnabled(configuration);
        InetAddress bindAddress = CommonSettings.resolveBindAddress(configuration);
        NodeEndpoint endpoint = new NodeEndpoint(
                configuration.get(CommonSettings.NODE_NAME),
                CommonSettings.getAdvertisedHost(configuration),
                configuration.get(CommonSettings.PORT));
        ClusterCredentials credentials = ClusterCredentials.load(configuration.get(CommonSettings.SECURITY_DIRECTORY));
        clusterId = credentials.getClusterId();
        TlsContexts tls = isTlsEnabled ? credentials.loadTlsContexts() : null;
        if (tls != null) {
            checkScope(tls.getScope(), endpoint.name(), role.getName());
        }

        var dataDirectory =
                DataDirectory.open(getDataDirectory(), credentials.getClusterId(), role.getName(), endpoint.name());
        resources.push(dataDirectory);
        isDataFromEarlierRelease = dataDirectory.isFromEarlierRelease();
        Duration pollInterval = role.isOnDataPath() ? configuration.get(CommonSettings.POLL_INTERVAL) : Duration.ZERO;
        environment = new NodeEnvironment(
                endpoint,
                bindAddress,
                configuration.get(CommonSettings.COORDINATORS),
                credentials,
                tls,
                pollInterval,
                failureHandler);
        resources.push(environment);
        InetSocketAddress adminAddress =
                new InetSocketAddress(bindAddress, configuration.get(CommonSettings.ADMIN_PORT));
        adminServer = new AdminServer(
                new AdminTarget(role.getName(), endpoint.name(), adminAddress), credentials, tls, failureHandler);
        resources.push(adminServer);
    }

    /**
     * Runs a node as this process, and does not return. SIGTERM stops the role cleanly. An uncaught exception on any
     * thread halts the process with exit code 1.
     *
     * @throws StartupException for a cause that the user can correct
     */
    public static void run(NodeRole role, Configuration configuration) {
        Consumer<Throwable> failureHandler = failure -> FatalErrors.haltWithFailure(failure, role::redactFailure);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> failureHandler.accept(failure));
        NodeProcess process = start(role, configuration, failureHandler);
        Runtime.getRuntime().addShutdownHook(new Thread(process::closeWithTimeout, "shutdown"));
        process.adminServer.markStarted();
        new Semaphore(0).acquireUninterruptibly();
    }

    /**
     * Starts a node that shares this JVM, as in a test. {@code failureHandler} receives what would halt the process;
     * {@link #exitWithError} passes it a {@link StartupException}.
     */
    public static NodeProcess startEmbedded(
            NodeRole role, Configuration configuration, Consumer<Throwable> failureHandler) {
        NodeProcess process = start(role, configuration, failureHandler);
        process.adminServer.markStarted();
        return process;
    }

    private static NodeProcess start(NodeRole role, Configuration configuration, Consumer<Throwable> failureHandler) {
        Deque<AutoCloseable> resources = new ArrayDeque<>();
        try {
            NodeProcess process = new NodeProcess(role, configuration, failureHandler, resources);
            process.startRole(role);
            return process;
        } catch (IOException exception) {
            closeResources(resources);
            throw new StartupException("Cannot start the %s node: %s".formatted(role.getName(), exception), exception);
        } catch (RuntimeException exception) {
            closeResources(resources);
            throw exception;
        }
    }

    /** Peers enforce {@code scope}; this reports the cause on the node that has the wrong certificate. */
    private static void checkScope(CertificateScope scope, String nodeName, String roleName) {
        String violation = scope.findNodeViolation(nodeName, roleName);
        if (violation != null) {
            throw new StartupException(violation + "; issue another with keylane init --from");
        }
    }

    private void startRole(NodeRole role) throws IOException {
        getCoordinators().forEach(environment.getTransport()::registerEndpoint);
        environment.getTcpTransport().bindTo(meterRegistry);
        ProcessMeters.registerMeters(meterRegistry);
        addAdminRoute("GET", "/metrics", parameters -> AdminResponse.ofPrometheusText(meterRegistry.scrape()));
        addAdminRoute("POST", "/faults/network", this::injectNetworkFaults);
        resources.push(role.start(this));
        NodeEndpoint endpoint = environment.getEndpoint();
        LOGGER.info(
                "Started {} {} on {}:{}, admin port {}",
                role.getName(),
                endpoint.name(),
                endpoint.host(),
                endpoint.port(),
                getAdminPort());
    }

    private NetworkFaults injectNetworkFaults(Map<String, String> parameters) {
        CommonSettings.requireFaultInjection(configuration);
        NetworkFaults faults = NetworkFaults.parse(parameters);
        environment.getTcpTransport().setFaults(faults);
        LOGGER.warn("Injected {}", faults);
        return faults;
    }

    public int getAdminPort() {
        return adminServer.getPort();
    }

    @Override
    public Environment getEnvironment() {
        return environment;
    }

    @Override
    public String getClusterId() {
        return clusterId;
    }

    @Override
    public Configuration getConfiguration() {
        return configuration;
    }

    @Override
    public boolean isDataFromEarlierRelease() {
        return isDataFromEarlierRelease;
    }

    @Override
    public Path getDataDirectory() {
        return configuration.get(CommonSettings.DATA_DIRECTORY);
    }

    @Override
    public List<NodeEndpoint> getCoordinators() {
        return configuration.get(CommonSettings.COORDINATORS);
    }

    @Override
    public MeterRegistry getMeterRegistry() {
        return meterRegistry;
    }

    @Override
    public void addAdminRoute(String method, String path, AdminHandler handler) {
        adminServer.addRoute(method, path, handler);
    }

    @Override
    public void exitWithError(String message) {
        failureHandler.accept(new StartupException(message));
    }

    /** Stops the role while its loops and transport still run, then releases the rest. */
    @Override
    public synchronized void close() {
        closeResources(resources);
    }

    private void closeWithTimeout() {
        CompletableFuture.delayedExecutor(SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS, Runnable::run)
                .execute(() ->
                        exitWithError("The node did not stop within %d s".formatted(SHUTDOWN_TIMEOUT.toSeconds())));
        close();
        LOGGER.info("Stopped");
    }

    private static void closeResources(Deque<AutoCloseable> resources) {
        for (AutoCloseable resource = resources.poll(); resource != null; resource = resources.poll()) {
            try {
                resource.close();
            } catch (Exception exception) {
                LOGGER.warn("Cannot close {}", resource.getClass().getName(), exception);
            }
        }
    }
}
