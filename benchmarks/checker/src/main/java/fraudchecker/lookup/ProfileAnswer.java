package fraudchecker.lookup;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** What a lookup has returned for one card. An absent profile has {@code sequence} 0. */
public record ProfileAnswer(
        String cardId, String checkpoint, long sequence, int digest, long balance, long responseEpochMicros) {
    /** {@code values} is that field of a result. */
    public static ProfileAnswer fromValues(
            String cardId, String checkpoint, JsonNode values, long responseEpochMicros) {
        JsonNode profile = values.path("profile");
        return new ProfileAnswer(
                cardId,
                checkpoint,
                profile.path("sequence").asLong(),
                profile.path("digest").asInt(),
                profile.path("balance").asLong(),
                responseEpochMicros);
    }

    public static ProfileAnswer readAnswer(DataInput input) throws IOException {
        return new ProfileAnswer(
                input.readUTF().intern(),
                input.readUTF().intern(),
                input.readLong(),
                input.readInt(),
                input.readLong(),
                input.readLong());
    }

    public void writeAnswer(DataOutput output) throws IOException {
        output.writeUTF(cardId);
        output.writeUTF(checkpoint);
        output.writeLong(sequence);
        output.writeInt(digest);
        output.writeLong(balance);
        output.writeLong(responseEpochMicros);
    }
}
