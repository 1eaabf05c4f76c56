package io.keylane.transfer.state;

import static io.keylane.transfer.state.TestExports.addFunction;
import static io.keylane.transfer.state.TestExports.addSource;
import static io.keylane.transfer.state.TestExports.addWindow;
import static io.keylane.transfer.state.TestExports.createJob;
import static io.keylane.transfer.state.TestExports.importWatermarks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.json.JsonFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyExportGuardTest {
    private static final String FIELDS =
            "'checkpoint':'1-5','key_group_count':1,'min_watermark':100,'max_watermark':100,"
                    + "'source_offsets':[{'source':'input','partition':0,'identity':'a','offset':7,'watermark':100}]";
    private static final String FIRST_RELEASE = "{" + FIELDS + "}";
    private static final String SECOND_RELEASE =
            "{'format_version':2,'operators':[{'name':'op'}],'base64_formats':{}," + FIELDS + "}";

    @JsonIgnoreProperties(ignoreUnknown = true)
    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Renamed(
            @JsonProperty("other") long totalAmount, boolean isOpen, byte[] digest, List<String> names) {}

    private record Ignored(long amount, @JsonIgnore long risk) {}

    private record Nested(Map<String, List<Ignored>> elements) {}

    @JsonIgnoreProperties("risk")
    private record IgnoredByClass(long amount, long risk) {}

    private record WriteOnly(
            @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
            long risk) {}

    private record Scalar(@JsonValue long amount, long risk) {}

    private record NonEmpty(
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String risk) {}

    private record Plain(Instant time, String name, double amount) {}

    private record Patterned(
            @com.fasterxml.jackson.annotation.JsonFormat(pattern = "dd/MM/yyyy")
            LocalDate day) {}

    private record Untyped(Map<String, Object> fields) {}

    private record OpaqueSerializer(String format) implements Serializer<Long> {
        @Override
        public void write(Long value, ByteWriter writer) {}

        @Override
        public Long read(ByteReader reader) {
            return 0L;
        }

        @Override
        public String getFormat() {
            return format;
        }
    }

    @TempDir
    Path directory;

    static Stream<Arguments> listUndescribedStates() {
        return Stream.concat(
                Stream.<Class<? extends Record>>of(
                                Ignored.class,
                                Nested.class,
                                IgnoredByClass.class,
                                WriteOnly.class,
                                Scalar.class,
                                NonEmpty.class)
                        .map(type ->
                                arguments(declareValue(Serializers.forRecord(type)), "field='risk' of 'op/state'")),
                Stream.of(
                        arguments(declareValue(JsonFormat.forClass(Patterned.class)), "units or patterns"),
                        arguments(declareKey(JsonFormat.forClass(Patterned.class)), "units or patterns"),
                        arguments(declareKey(JsonFormat.forClass(JsonNode.class)), "notation of numbers"),
                        arguments(declareKey(JsonFormat.forClass(Untyped.class)), "notation of numbers"),
                        arguments(declareKey(new OpaqueSerializer("opaque")), "key format"),
                        arguments(
                                declareValue(
                                        new OpaqueSerializer("resolving:protobuf:Payment record(1:int32) numbered")),
                                "removed Protobuf fields")));
    }

    @ParameterizedTest(name = "{index}: {1}")
    @MethodSource("listUndescribedStates")
    void refusesStateThatSecondReleaseCouldNotDescribe(State<?> state, String expectedCause) throws IOException {
        assertRefused(SECOND_RELEASE, createJob(state), expectedCause);
        assertAccepted(SECOND_RELEASE.replace("'format_version':2", "'format_version':3"), createJob(state));
        assertAccepted(SECOND_RELEASE.replace("'checkpoint':'1-5',", ""), createJob(state));
    }

    @ParameterizedTest
    @ValueSource(strings = {FIRST_RELEASE, SECOND_RELEASE})
    void acceptsJobThatTheFormatDescribes(String header) throws IOException {
        for (Serializer<?> serializer : List.of(
                Serializers.STRING,
                Serializers.BYTES,
                Serializers.forRecord(Renamed.class),
                JsonFormat.forClass(Plain.class))) {
            assertAccepted(header, createJob(MapState.declare("state", serializer, serializer)));
        }
        assertAccepted(header, createJob(declareValue(JsonFormat.forClass(JsonNode.class))));
        assertAccepted(header.replace("'watermark':100", "'watermark':5"), createJob());
    }

    @Test
    void refusesBase64ValuesOnlyOfFirstRelease() throws IOException {
        JobGraph graph = createJob(declareValue(new OpaqueSerializer("opaque")));

        assertRefused(FIRST_RELEASE, graph, "format of the values of 'op/state'");
        assertAccepted(SECOND_RELEASE, graph);
    }

    @Test
    void refusesWindowsUnlessTheirOperatorIsAdded() throws IOException {
        JobGraph graph = new JobGraph();
        addWindow(addFunction(addSource(graph, "input"), "op", 0), "counts", 0);

        String cause = "window parameters of 'counts/windows'";
        assertRefused(SECOND_RELEASE.replace("'op'", "'op'},{'name':'counts'"), graph, cause);
        assertRefusedAsChanged(SECOND_RELEASE.replace("'op'", "'counts'"), graph, cause);
        assertRefusedAsChanged(SECOND_RELEASE.replace("'op'", "'renamed'"), graph, cause);
        assertAccepted(SECOND_RELEASE, graph);
    }

    @Test
    void refusesLateConnectionFromUnlistedOperatorDespiteUnchangedJobOption() {
        JobGraph graph = new JobGraph();
        addFunction(addFunction(addSource(graph, "input"), "op", 1000), "next", 0);

        assertRefusedAsChanged(
                SECOND_RELEASE.replace("'op'", "'next'"), graph, "whether operator='next' consumed the output of 'op'");
    }

    @Test
    void refusesOperatorAfterOutputDelayForExportOfFirstRelease() throws IOException {
        JobGraph graph = new JobGraph();
        addFunction(addFunction(addSource(graph, "input"), "op", 1000), "next", 0);

        assertRefused(FIRST_RELEASE, graph, "whether operator='next' consumed the output of 'op'");
    }

    @Test
    void refusesSourceWhosePipelineMayHaveBeenRemoved() throws IOException {
        String header = SECOND_RELEASE.replace(
                "'watermark':100}", "'watermark':10},{'source':'other','partition':0,'offset':7,'watermark':100}");

        assertRefused(header, createJob(), "operators of source='input' had been removed");
    }

    @Test
    void refusesEndedPartitionWithoutEndOffset() throws IOException {
        String header = SECOND_RELEASE.replace("'watermark':100", "'watermark':" + Timer.END_OF_INPUT_MILLIS);

        assertRefused(header, createJob(), "where source='input' ended");
    }

    private static State<?> declareValue(Serializer<?> serializer) {
        return ValueState.declare("state", serializer);
    }

    private static State<?> declareKey(Serializer<?> serializer) {
        return MapState.declare("state", serializer, Serializers.LONG);
    }

    private void assertRefused(String header, JobGraph graph, String expectedCause) throws IOException {
        assertThatThrownBy(() -> importWatermarks(directory, header, graph, ImportOptions.DEFAULT))
                .hasMessageContainingAll(expectedCause, "export again", "--unchanged-job");
        assertThat(importWatermarks(directory, header, graph, new ImportOptions(null, true))
                        .keyGroupWatermarks())
                .containsExactly(100);
    }

    private void assertRefusedAsChanged(String header, JobGraph graph, String expectedCause) {
        assertThatThrownBy(() -> importWatermarks(directory, header, graph, ImportOptions.DEFAULT))
                .hasMessageContainingAll(expectedCause, "export again", "--unchanged-job");
        assertThatThrownBy(() -> importWatermarks(directory, header, graph, new ImportOptions(null, true)))
                .hasMessageContainingAll(expectedCause, "does not list operator='op'");
    }

    private void assertAccepted(String header, JobGraph graph) throws IOException {
        assertThat(importWatermarks(directory, header, graph, ImportOptions.DEFAULT)
                        .keyGroupWatermarks())
                .containsExactly(100);
    }
}
