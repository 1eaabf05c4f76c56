package io.keylane.launcher.local;

import io.keylane.launcher.process.LoopbackPorts;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminTarget;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * One node in {@code cluster.json}.
 *
 * @param pid the node's latest process, which may have ended; 0 before the first one
 * @param startTime see {@link ProcessIdentity}
 * @param ports the transport port and the admin port
 * @param jvmOptions the options that follow the role's defaults
 */
public record LocalNode(
        String name,
        Role role,
        long pid,
        String startTime,
        List<Integer> ports,
        String dataDirectory,
        String logFile,
        List<String> jvmOptions) {

    static final String HOST = "127.0.0.1";

    public InetSocketAddress toAdminAddress() {
        return InetSocketAddress.createUnresolved(HOST, getAdminPort());
    }

    public AdminTarget toAdminTarget() {
        return new AdminTarget(role.toString(), name, toAdminAddress());
    }

    public ProcessIdentity toProcess() {
        return new ProcessIdentity(pid, startTime);
    }

    void requireFreePorts() {
        for (int port : ports) {
            if (!LoopbackPorts.isFree(port)) {
                throw new StartupException("Port %d of %s is in use or not permitted".formatted(port, name));
            }
        }
    }

    LocalNode withProcess(ProcessIdentity process) {
        return new LocalNode(name, role, process.pid(), process.startTime(), ports, dataDirectory, logFile, jvmOptions);
    }

    public int getIndex() {
        return Integer.parseInt(name.substring(name.lastIndexOf('-') + 1));
    }

    LocalNode withFiles(Path newDataDirectory, Path newLogFile) {
        return new LocalNode(
                name, role, pid, startTime, ports, newDataDirectory.toString(), newLogFile.toString(), jvmOptions);
    }

    LocalNode withLogFile(Path file) {
        return new LocalNode(name, role, pid, startTime, ports, dataDirectory, file.toString(), jvmOptions);
    }

    int getPort() {
        return ports.get(0);
    }

    int getAdminPort() {
        return ports.get(1);
    }
}
