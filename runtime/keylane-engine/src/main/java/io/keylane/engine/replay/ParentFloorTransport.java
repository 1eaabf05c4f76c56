package io.keylane.engine.replay;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import java.util.Map;
import java.util.TreeMap;

/**
 * The transport of the tasks' reads after an unaligned checkpoint. Their first floor is the assignment's parent, which no shard has
 * committed. It is replaced with the parent of each shard. Any thread may call it.
 */
public final class ParentFloorTransport implements Transport {
    private final Transport transport;
    private final ControlMessage.Assignment assignment;

    private ParentFloorTransport(Transport transport, ControlMessage.Assignment assignment) {
        this.transport = transport;
        this.assignment = assignment;
    }

    public static Transport wrapTransport(Transport transport, ControlMessage.Assignment assignment) {
        return assignment.parentVector() == null ? transport : new ParentFloorTransport(transport, assignment);
    }

    @Override
    public void sendMessage(String nodeName, Message message) {
        if (message instanceof ReadRequest read && read.floor().equals(assignment.parent())) {
            groupReadsByFloor(read.reads())
                    .forEach((floor, reads) -> transport.sendMessage(
                            nodeName, new ReadRequest(read.client(), floor, reads.toByteArray())));
        } else if (message instanceof ScanRequest scan && scan.floor().equals(assignment.parent())) {
            transport.sendMessage(
                    nodeName, scan.withClientAndFloor(scan.client(), assignment.getShardParent(scan.shard())));
        } else {
            transport.sendMessage(nodeName, message);
        }
    }

    private Map<CheckpointId, ByteWriter> groupReadsByFloor(byte[] reads) {
        Map<CheckpointId, ByteWriter> readsByFloor = new TreeMap<>();
        for (ByteReader reader = new ByteReader(reads); reader.getRemainingBytes() > 0; ) {
            int start = reader.getPosition();
            reader.readVarLong();
            CheckpointId floor = assignment.getShardParent(reader.readVarInt());
            reader.skipBytes(reader.readVarInt());
            readsByFloor
                    .computeIfAbsent(floor, unused -> new ByteWriter())
                    .writeBytes(reads, start, reader.getPosition() - start);
        }
        return readsByFloor;
    }

    @Override
    public void setHandler(MessageHandler handler) {
        transport.setHandler(handler);
    }

    @Override
    public void registerEndpoint(NodeEndpoint endpoint) {
        transport.registerEndpoint(endpoint);
    }

    @Override
    public long getBacklogBytes(String nodeName, TrafficClass trafficClass) {
        return transport.getBacklogBytes(nodeName, trafficClass);
    }

    @Override
    public boolean isConnected(String nodeName, TrafficClass trafficClass) {
        return transport.isConnected(nodeName, trafficClass);
    }
}
