package io.keylane.gateway;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.keylane.api.rolling.RollingValues;
import io.keylane.protocol.LoggedInput.AppliedOffset;
import io.keylane.protocol.StateSchema;
import io.keylane.stateclient.lookup.KeyState;
import io.keylane.stateclient.lookup.Lookup;
import io.keylane.stateclient.lookup.Lookup.InputRule;
import io.keylane.transfer.state.StateFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes the JSON of a lookup's results. Keys and values have the JSON of an export. Thread-safe. */
final class ResultRenderer {
    static final long MAX_RESPONSE_BYTES = 16 << 20;

    private static final JsonFactory JSON = new JsonFactory();

    private static final ObjectWriter FEATURE_WRITER = new ObjectMapper()
            .findAndRegisterModules()
            .writer()
            .without(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS);

    private final StateFormats formats;

    ResultRenderer(StateFormats formats) {
        this.formats = formats;
    }

    byte[] renderResults(Lookup lookup, List<RollingLookups.KeyResult> states, MemoryBudget.Reservation memory) {
        var output = new LimitedOutput(memory);
        // After a refusal, closing the generator would write again. It holds no resource.
        try {
            JsonGenerator generator = JSON.createGenerator(output);
            generator.writeStartObject();
            generator.writeArrayFieldStart("results");
            Map<List<AppliedOffset>, Integer> offsetIndexes = new LinkedHashMap<>();
            for (int index = 0; index < states.size(); index++) {
                writeResult(generator, lookup.inputRule(), lookup.keys().get(index), states.get(index), offsetIndexes);
            }
            generator.writeEndArray();
            if (!offsetIndexes.isEmpty()) {
                generator.writeFieldName("applied_offsets");
                FEATURE_WRITER.writeValue(generator, offsetIndexes.keySet());
            }
            generator.writeStringField(
                    "job_instance_id", lookup.view().getLayout().jobInstanceId());
            generator.writeEndObject();
            generator.close();
        } catch (IOException exception) {
            // Jackson wraps what the output throws while it writes a value.
            throw exception.getCause() instanceof RequestException refusal
                    ? refusal
                    : new UncheckedIOException(exception);
        }
        return output.bytes.toByteArray();
    }

    /** JSON can have many times the size of the stored values. */
    private static final class LimitedOutput extends OutputStream {
        final ByteArrayBuilder bytes = new ByteArrayBuilder();
        private final MemoryBudget.Reservation memory;

        LimitedOutput(MemoryBudget.Reservation memory) {
            this.memory = memory;
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] source, int offset, int length) {
            if (bytes.size() + length > MAX_RESPONSE_BYTES) {
                throw new RequestException(
                        RequestException.Code.RESULT_TOO_LARGE,
                        "The response exceeds %d MiB; request fewer keys, states or entries"
                                .formatted(MAX_RESPONSE_BYTES >> 20));
            }
            memory.addBytes(length);
            bytes.write(source, offset, length);
        }
    }

    private void writeResult(
            JsonGenerator generator,
            InputRule inputRule,
            byte[] key,
            RollingLookups.KeyResult result,
            Map<List<AppliedOffset>, Integer> offsetIndexes)
            throws IOException {
        KeyState state = result.state();
        int[] valueIds = state.selection().valueStateIds();
        int[] collectionIds = state.selection().collectionStateIds();
        generator.writeStartObject();
        formats.getFormat(state.view(), valueIds.length > 0 ? valueIds[0] : collectionIds[0])
                .key()
                .writeField(generator, "key", key);
        generator.writeStringField(
                "checkpoint",
                inputRule == InputRule.APPLIED_OFFSETS
                        ? state.getPosition().toString()
                        : state.getLaneCheckpoint().toString());
        if (!state.appliedOffsets().isEmpty()) {
            generator.writeNumberField(
                    "applied_offsets_index",
                    offsetIndexes.computeIfAbsent(state.appliedOffsets(), unused -> offsetIndexes.size()));
        }
        generator.writeObjectFieldStart("values");
        for (int index = 0; index < valueIds.length; index++) {
            StateFormat format = formats.getFormat(state.view(), valueIds[index]);
            byte[] value = state.findValue(index);
            RollingValues rolling = result.rollingValues().get(index);
            if (rolling != null) {
                generator.writeObjectFieldStart(format.schema().state());
                generator.writeNumberField("time", rolling.getTimeMillis());
                generator.writeBooleanField("is_complete", rolling.isComplete());
                generator.writeFieldName("windows");
                FEATURE_WRITER.writeValue(generator, rolling.toMap());
                generator.writeEndObject();
            } else if (value != null) {
                format.value().writeField(generator, format.schema().state(), value);
            }
        }
        for (int index = 0; index < collectionIds.length; index++) {
            StateFormat format = formats.getFormat(state.view(), collectionIds[index]);
            KeyState.ElementPage page = state.getPage(index);
            if (!page.elements().isEmpty() || page.nextPageStart() != null) {
                writePage(generator, format, page);
            }
        }
        generator.writeEndObject();
        generator.writeEndObject();
    }

    private static void writePage(JsonGenerator generator, StateFormat format, KeyState.ElementPage page)
            throws IOException {
        generator.writeObjectFieldStart(format.schema().state());
        generator.writeArrayFieldStart("entries");
        for (KeyState.Element element : page.elements()) {
            generator.writeStartObject();
            if (format.schema().kind() == StateSchema.Kind.MAP) {
                format.mapKey().writeField(generator, "map_key", element.mapKey());
            }
            format.value().writeField(generator, "value", element.value());
            generator.writeEndObject();
        }
        generator.writeEndArray();
        if (page.nextPageStart() != null) {
            generator.writeStringField("next_cursor", Base64.getUrlEncoder().encodeToString(page.nextPageStart()));
        }
        generator.writeEndObject();
    }
}
