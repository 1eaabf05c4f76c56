package io.keylane.protocol.message;

import io.keylane.protocol.message.BackupMessage.Backup;
import io.keylane.protocol.message.ControlMessage.Assignment;
import io.keylane.protocol.message.ControlMessage.Dismissal;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.RegistrationRefusal;
import io.keylane.protocol.message.ControlMessage.RegistrationRequest;
import io.keylane.protocol.message.ControlMessage.StorageDirective;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.ControlMessage.WarmUpAssignment;
import io.keylane.protocol.message.ControlMessage.WorkerDirective;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What a process does in a cluster, which determines the messages that it may send. */
public enum Role {
    COORDINATOR,
    STORAGE,
    WORKER,
    /** A command that reads or edits state. */
    ADMIN,
    /** A gateway, which only looks up committed state. */
    READER;

    private record Rule(Set<Role> senders, List<Class<?>> messageTypes) {
        Rule(Set<Role> senders, Class<?>... messageTypes) {
            this(senders, List.of(messageTypes));
        }
    }

    /** The first rule with a supertype of a message applies. */
    private static final List<Rule> RULES = List.of(
            new Rule(Set.of(COORDINATOR, STORAGE), Backup.class),
            new Rule(Set.of(COORDINATOR, ADMIN), EditMessage.PurgeRequest.class),
            new Rule(
                    Set.of(STORAGE),
                    BackupMessage.BackupAck.class,
                    LookupMessage.LookupResponse.class,
                    LookupMessage.RelayedNotice.class),
            new Rule(Set.of(COORDINATOR), LookupMessage.JobNotice.class, LookupMessage.TermReport.class),
            new Rule(Set.of(READER, ADMIN), LookupMessage.class),
            new Rule(Set.of(STORAGE, WORKER), DirectiveRejection.class),
            new Rule(
                    Set.of(COORDINATOR),
                    RaftMessage.class,
                    BackupMessage.class,
                    RegistrationRequest.class,
                    RegistrationRefusal.class,
                    Dismissal.class,
                    WarmUpAssignment.class,
                    Assignment.class,
                    PlacementUpdate.class,
                    WorkerDirective.class,
                    StorageDirective.class,
                    EditMessage.EditDirective.class,
                    EditMessage.JobDeletion.class,
                    SealMessage.SealRequest.class,
                    SealMessage.TailRequest.class,
                    SealMessage.CommitRecordRequest.class,
                    SealMessage.TermResponse.class,
                    SealMessage.FenceResponse.class,
                    HealthMessage.ProbeTargets.class,
                    HealthMessage.SpeedTest.class,
                    HealthMessage.FollowerReport.class),
            new Rule(
                    Set.of(STORAGE),
                    StorageReport.class,
                    ReplicaReport.class,
                    ScrubMessage.class,
                    SealMessage.class,
                    EditMessage.PurgeResponse.class,
                    StorageMessage.StageResponse.class,
                    StorageMessage.SegmentsMissing.class,
                    StorageMessage.ReadResponse.class,
                    StorageMessage.ScanResponse.class,
                    StorageMessage.SectionResponse.class,
                    StorageMessage.OutboxResponse.class),
            new Rule(
                    Set.of(ADMIN),
                    EditMessage.class,
                    RepairMessage.PinnedRunRequest.class,
                    RepairMessage.PinnedDigestRequest.class,
                    RepairMessage.RunUploadRequest.class,
                    RepairMessage.RunVerificationRequest.class,
                    RepairMessage.RunRedirect.class,
                    RepairMessage.RestoreOffer.class),
            new Rule(Set.of(STORAGE, ADMIN), RepairMessage.class, RunMessage.class),
            new Rule(Set.of(WORKER, ADMIN), StorageMessage.class),
            new Rule(Set.of(WORKER), Message.class));

    private static final ClassValue<Set<Role>> SENDERS = new ClassValue<>() {
        @Override
        protected Set<Role> computeValue(Class<?> messageType) {
            return RULES.stream()
                    .filter(rule -> rule.messageTypes.stream().anyMatch(type -> type.isAssignableFrom(messageType)))
                    .findFirst()
                    .orElseThrow()
                    .senders();
        }
    };

    public static Set<Role> getSenders(Message message) {
        return SENDERS.get(message.getClass());
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
