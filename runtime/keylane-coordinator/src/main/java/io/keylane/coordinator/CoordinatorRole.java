package io.keylane.coordinator;

import io.keylane.coordinator.monitoring.JobMeters;
import io.keylane.coordinator.raft.RatisLog;
import io.keylane.node.NodeContext;
import io.keylane.node.NodeRole;
import io.keylane.node.StartupException;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Setting;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.MessageHandler;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Coordinator} on a {@link RatisLog} in a node process. */
public final class CoordinatorRole implements NodeRole {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorRole.class);
    private static final Duration METER_INTERVAL = Duration.ofSeconds(1);

    @Override
    public String getName() {
        return "coordinator";
    }

    @Override
    public boolean isOnDataPath() {
        return false;
    }

    @Override
    public List<Setting<?>> getSettings() {
        return CoordinatorConfiguration.ALL;
    }

    @Override
    public AutoCloseable start(NodeContext context) throws IOException {
        Environment environment = context.getEnvironment();
        List<String> coordinatorNames =
                context.getCoordinators().stream().map(NodeEndpoint::name).toList();
        if (!coordinatorNames.contains(environment.getEndpoint().name())) {
            throw new StartupException("node.name='%s' of a coordinator must be one of cluster.coordinators=%s"
                    .formatted(environment.getEndpoint().name(), coordinatorNames));
        }
        // Without the token, the admin port would accept the key that each node can derive.
        ClusterCredentials.load(context.getConfiguration().get(CommonSettings.SECURITY_DIRECTORY))
                .requireAdminToken();
        RatisLog log = new RatisLog(
                environment,
                coordinatorNames,
                context.getDataDirectory().resolve("raft"),
                CoordinatorConfiguration.createRaftSettings(context.getConfiguration()),
                context::exitWithError);
        Coordinator coordinator =
                new Coordinator(environment, CoordinatorConfiguration.createSettings(context.getConfiguration()), log);
        coordinator.registerMeters(context.getMeterRegistry());
        environment.getMainLoop().execute(coordinator::start);
        environment.getTransport().setHandler(new MessageHandler() {
            @Override
            public void handleMessage(String senderName, Message message) {
                if (message instanceof RaftMessage raftMessage) {
                    log.handleMessage(senderName, raftMessage);
                } else {
                    coordinator.handleMessage(senderName, message);
                }
            }

            @Override
            public void handleDisconnect(String nodeName) {
                coordinator.handleDisconnect(nodeName);
            }

            @Override
            public void handleSessionReset(String nodeName, TrafficClass trafficClass) {
                if (trafficClass == TrafficClass.CONTROL) {
                    log.handleSessionReset(nodeName);
                }
            }
        });
        Gauge.builder("keylane.coordinator.verified", () -> log.isVerified() ? 1 : 0)
                .description("1 once this coordinator has caught up after its start, so that its vote counts")
                .register(context.getMeterRegistry());
        Gauge.builder("keylane.coordinator.leader", () -> coordinator.isLeader() ? 1 : 0)
                .description("1 while this coordinator leads")
                .register(context.getMeterRegistry());
        var jobMeters = new JobMeters(context.getMeterRegistry(), environment::getEpochMillis);
        environment.getMainLoop().execute(() -> updateJobMeters(environment, coordinator, jobMeters));
        context.addReadinessCheck(
                () -> findUnreadyReason(environment.getEndpoint().name(), log));
        new AdminRoutes(context, coordinator, log).addRoutes();
        log.open();
        return log;
    }

    private static @Nullable String findUnreadyReason(String name, RatisLog log) {
        String failure = log.describeFailure();
        if (!failure.isEmpty()) {
            return "Coordinator '%s' %s".formatted(name, failure);
        } else if (!log.isVerified()) {
            return "Coordinator '%s' has not caught up with the others".formatted(name);
        }
        return log.hasPeerContact() || log.getPeerNames().isEmpty()
                ? null
                : "Coordinator '%s' hears no other coordinator".formatted(name);
    }

    private static void updateJobMeters(Environment environment, Coordinator coordinator, JobMeters meters) {
        List<String> jobNames = coordinator.isLeader() ? coordinator.getLeader().listJobNames() : List.of();
        try {
            meters.updateMeters(jobNames.stream()
                    .map(name -> coordinator.getLeader().getDashboard(name, false))
                    .toList());
        } catch (RuntimeException e) {
            // These values come from the jobs' data, and affect no decision.
            LOG.warn("Cannot update the metrics of the jobs", e);
        }
        environment
                .getMainLoop()
                .schedule(METER_INTERVAL.toNanos(), () -> updateJobMeters(environment, coordinator, meters));
    }
}
