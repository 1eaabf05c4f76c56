package io.keylane.transfer.state;

import static io.keylane.transfer.state.TestExports.addSource;
import static io.keylane.transfer.state.TestExports.addWindow;
import static io.keylane.transfer.state.TestExports.createCatalog;
import static io.keylane.transfer.state.TestExports.createChain;
import static io.keylane.transfer.state.TestExports.exportHeader;
import static io.keylane.transfer.state.TestExports.importWatermarks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.JobGraph;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.SourcePosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportedConnectionTest {
    private static final List<SourcePosition> POSITIONS = List.of(new SourcePosition("input", 0, "topic", 7, 100_000));

    @TempDir
    Path directory;

    @Test
    void refusesImportThatConnectsExistingOperatorsUntilWatermarkIsLowered() throws IOException {
        ObjectNode header = exportJob(createChain(false, 500), 100_000);

        assertThatThrownBy(() -> importJob(header, createChain(true, 500)))
                .hasMessageContainingAll("operator='first' to operator='second'", "--lower-watermark=100000");
        assertThat(importWatermarks(directory, header, createChain(true, 500), new ImportOptions(100_000L, false))
                        .keyGroupWatermarks())
                .containsExactly(99_500);
    }

    @ParameterizedTest(name = "addsSource={0}")
    @ValueSource(booleans = {false, true})
    void refusesNewProducerWithOutputDelay(boolean addsSource) {
        JobGraph exported = new JobGraph();
        addWindow(addSource(exported, "input"), "second", 0);
        JobGraph importing = createChain(true, 500);
        if (addsSource) {
            addWindow(addSource(importing, "added"), "third", 0);
        }

        assertThatThrownBy(() -> importJob(exportJob(exported, 100_000), importing))
                .hasMessageContaining("after 99500");
    }

    @Test
    void limitsLoweringToWatermarkThatWaitingPartitionPermitted() throws IOException {
        JobGraph exported = new JobGraph();
        addWindow(addSource(exported, "input"), "second", 0);
        var positions = List.of(POSITIONS.get(0), new SourcePosition("input", 1, "topic", 0, Long.MIN_VALUE));
        ObjectNode header = exportHeader(
                createCatalog(exported), new JobWatermarks(positions, new long[] {1000}, EventTimeState.INITIAL));

        assertThatThrownBy(() -> importJob(header, createChain(true, 500)))
                .hasMessageContaining("--lower-watermark=1000,");
        var lowered = importWatermarks(directory, header, createChain(true, 500), new ImportOptions(1000L, false));
        assertThat(lowered.eventTime().getEffectiveWatermark("second", 0, lowered.keyGroupWatermarks()))
                .isEqualTo(500);
    }

    @Test
    void acceptsRecordedConnectionOnlyUpToItsDelay() throws IOException {
        ObjectNode header = exportJob(createChain(true, 500), 100_000);

        assertThat(importJob(header, createChain(true, 500))).containsExactly(100_000);
        assertThatThrownBy(() -> importJob(header, createChain(true, 501))).hasMessageContaining("after 99499");
    }

    @Test
    void comparesWatermarksOfThirdReleaseAcrossKeyGroups() throws IOException {
        String header =
                "{'format_version':3,'checkpoint':'1-5','source_offsets':[{'source':'input','partition':0,'offset':7}],"
                        + "'key_group_count':2,'key_group_watermarks':[400,500],'operators':[{'name':'first','watermarks':[%d,1000]},{'name':'second'}]}";

        assertThat(importJob(header.formatted(1000), createChain(true, 500))).containsExactly(400, 500);
        assertThatThrownBy(() -> importJob(header.formatted(900), createChain(true, 500)))
                .hasMessageContainingAll("watermark=500", "after 400");
    }

    @Test
    void startsAddedConsumerWithoutWatermarkIfKeyGroupsDiffer() throws IOException {
        JobGraph graph = new JobGraph();
        var results = addWindow(addSource(graph, "input"), "first", 0);
        ObjectNode header = exportJob(graph, 99_000, 100_000);
        addWindow(results, "second", 0);

        assertThat(importJob(header, graph)).containsOnly(Long.MIN_VALUE);
    }

    private static ObjectNode exportJob(JobGraph graph, long... keyGroupWatermarks) {
        return exportHeader(
                createCatalog(graph),
                new JobWatermarks(POSITIONS, keyGroupWatermarks, new EventTimeState(List.of(), 100_000)));
    }

    private long[] importJob(Object header, JobGraph graph) throws IOException {
        return importWatermarks(directory, header, graph, ImportOptions.DEFAULT).keyGroupWatermarks();
    }
}
