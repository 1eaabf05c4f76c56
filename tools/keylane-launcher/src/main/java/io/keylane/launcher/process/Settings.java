package io.keylane.launcher.process;

import io.keylane.admin.ClusterAccess;
import io.keylane.gateway.GatewaySettings;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.ConfigurationFile;
import io.keylane.node.config.Setting;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The settings of all roles and of the commands, since one file may hold them all. */
public final class Settings {

    private Settings() {}

    /** Returns all settings by the heading under which the reference and the example file list them. */
    public static Map<String, List<Setting<?>>> getSections() {
        Map<String, List<Setting<?>>> sections = new LinkedHashMap<>();
        sections.put("All nodes", CommonSettings.ALL);
        sections.put("Coordinators", Role.COORDINATOR.createNodeRole().getSettings());
        sections.put("Storage nodes", Role.STORAGE.createNodeRole().getSettings());
        sections.put("Workers", Role.WORKER.createNodeRole().getSettings());
        sections.put("Gateways", GatewaySettings.ALL);
        sections.put("Commands", List.of(ClusterAccess.ADMIN_ENDPOINTS));
        return sections;
    }

    /** {@code overrides} have the form {@code NAME=VALUE}. */
    public static Configuration loadConfiguration(Path file, List<String> overrides) {
        return ConfigurationFile.load(file, overrides, getAllSettings());
    }

    /** Throws {@code StartupException} for an unknown name or an invalid value. */
    public static Configuration validateSettings(Map<String, String> settings) {
        List<String> assignments = new ArrayList<>();
        settings.forEach((name, value) -> assignments.add(name + "=" + value));
        return ConfigurationFile.fromOverrides(assignments, getAllSettings());
    }

    private static List<Setting<?>> getAllSettings() {
        return getSections().values().stream().flatMap(List::stream).toList();
    }
}
