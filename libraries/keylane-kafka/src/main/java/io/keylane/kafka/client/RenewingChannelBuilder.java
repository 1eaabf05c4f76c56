package io.keylane.kafka.client;

import java.nio.channels.SelectionKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.security.auth.login.LoginException;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads key stores, trust stores and config providers again for the first socket after any client's authentication failure. Open
 * sockets keep their credentials.
 */
final class RenewingChannelBuilder implements ChannelBuilder {
    private static final Logger LOGGER = LoggerFactory.getLogger(RenewingChannelBuilder.class);

    /** These log in at a server other than the brokers. */
    private static final Set<String> REMOTE_LOGIN_MECHANISMS = Set.of("OAUTHBEARER", SaslConfigs.GSSAPI_MECHANISM);

    private final ClientConfig config;
    private final ClusterContext context;
    private final LogContext logContext;
    private final Set<ChannelBuilder> openBuilders = new HashSet<>();

    /** A socket needs the login of its builder to authenticate again. */
    private final Map<String, ChannelBuilder> buildersByConnectionId = new HashMap<>();

    private ChannelBuilder builder;
    private int handledFailureCount;

    RenewingChannelBuilder(ClientConfig config, ClusterContext context, LogContext logContext) {
        this.config = config;
        this.context = context;
        this.logContext = logContext;
        handledFailureCount = context.authenticationFailureCount.get();
        builder = openBuilder(handledFailureCount == 0 ? config.values : config.resolveSecuritySettings());
    }

    @Override
    public void configure(Map<String, ?> configs) {}

    @Override
    public KafkaChannel buildChannel(
            String id, SelectionKey key, int maxReceiveSize, MemoryPool memoryPool, ChannelMetadataRegistry registry) {
        int failureCount = context.authenticationFailureCount.get();
        if (failureCount != handledFailureCount) {
            handledFailureCount = failureCount;
            renewBuilder();
        }
        buildersByConnectionId.put(id, builder);
        closeUnusedBuilders();
        return builder.buildChannel(id, key, maxReceiveSize, memoryPool, registry);
    }

    @Override
    public void close() {
        buildersByConnectionId.clear();
        closeUnusedBuilders();
    }

    private void renewBuilder() {
        try {
            builder = openBuilder(config.resolveSecuritySettings());
        } catch (RuntimeException exception) {
            // A file may be half written. The message of a JAAS syntax error can quote a password.
            LOGGER.warn(
                    "Cannot read the Kafka credentials again, so the former ones remain: {}",
                    exception.getClass().getName());
        }
    }

    private ChannelBuilder openBuilder(AbstractConfig settings) {
        try {
            ChannelBuilder opened = ClientUtils.createChannelBuilder(settings, Time.SYSTEM, logContext);
            openBuilders.add(opened);
            return opened;
        } catch (RuntimeException | LinkageError exception) {
            String mechanism = settings.getString(SaslConfigs.SASL_MECHANISM);
            if (REMOTE_LOGIN_MECHANISMS.contains(mechanism) && hasLoginFailure(exception)) {
                // The login modules keep no cause, so an outage of the server equals its refusal.
                throw new NetworkException(
                        "The %s login has failed; its token endpoint or KDC is unavailable, or refuses the credentials"
                                .formatted(mechanism));
            }
            throw new KafkaException("Cannot apply the security settings", exception);
        }
    }

    private static boolean hasLoginFailure(@Nullable Throwable failure) {
        return failure != null && (failure instanceof LoginException || hasLoginFailure(failure.getCause()));
    }

    private void closeUnusedBuilders() {
        for (ChannelBuilder opened : List.copyOf(openBuilders)) {
            if (!buildersByConnectionId.containsValue(opened)) {
                openBuilders.remove(opened);
                opened.close();
            }
        }
    }
}
