package io.keylane.kafka.client;

import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.AbstractConfig;

/** The configuration of one kind of client, and the properties from which config providers have resolved it. */
public final class ClientConfig {
    final AbstractConfig values;
    private final Map<String, Object> properties;

    public ClientConfig(AbstractConfig values, Map<String, Object> properties) {
        this.values = values;
        this.properties = properties;
    }

    /** Calls the config providers again. All kinds of client define the same security settings. */
    AbstractConfig resolveSecuritySettings() {
        return new AbstractConfig(AdminClientConfig.configDef(), properties, /* doLog= */ false);
    }
}
