package io.keylane.protocol.message;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;

/**
 * The range of protocol versions that a process supports. Two processes use the highest version that both support.
 *
 * <p>A field that a receiver may ignore needs no new version. Any other change raises {@code highest}, and is used only
 * with peers that have negotiated it. Nodes can be upgraded one at a time only if a release supports the highest version
 * of its predecessor. Version 6 excludes 5, whose nodes would ignore fields that keep results correct.
 */
public record ProtocolVersions(int lowest, int highest) {
    public static final ProtocolVersions SUPPORTED = new ProtocolVersions(6, 6);

    /** Version 1 has a checksum of its message formats instead of {@code highest}. */
    public static ProtocolVersions read(ByteReader reader) {
        int lowest = reader.readInt();
        int highest = reader.readInt();
        return new ProtocolVersions(lowest, lowest == 1 ? 1 : highest);
    }

    public void write(ByteWriter writer) {
        writer.writeInt(lowest);
        writer.writeInt(highest);
    }

    /**
     * Returns the version to use with {@code peer}.
     *
     * @throws MalformedBytesException if the ranges are disjoint
     */
    public int negotiate(ProtocolVersions peer) {
        int version = Math.min(highest, peer.highest);
        if (version < Math.max(lowest, peer.lowest)) {
            throw new MalformedBytesException(
                    "The peer's release supports protocol versions %d to %d, but this release supports %d to %d"
                            .formatted(peer.lowest, peer.highest, lowest, highest));
        }
        return version;
    }
}
