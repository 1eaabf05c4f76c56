package io.keylane.engine.worker;

import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.EditMessage;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.Environment;

/**
 * Lets a command run a {@link Worker} with its own credentials. The coordinators give that worker one attempt, which replays the
 * exchange log, reads no input and stops the job.
 */
public final class ReplayToolEnvironment extends ForwardingEnvironment {
    public ReplayToolEnvironment(Environment environment) {
        super(environment);
    }

    /** Drops the telemetry. */
    @Override
    public void sendMessage(String nodeName, Message message) {
        if (message instanceof ControlMessage.WorkerRegistration registration) {
            super.sendMessage(nodeName, new EditMessage.ReplayRegistration(registration));
        } else if (message instanceof ControlMessage.WorkerReport report) {
            super.sendMessage(nodeName, new EditMessage.ReplayReport(report));
        } else if (message instanceof StorageMessage) {
            super.sendMessage(nodeName, message);
        }
    }
}
