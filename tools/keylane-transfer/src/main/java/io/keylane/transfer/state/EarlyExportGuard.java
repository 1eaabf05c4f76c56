package io.keylane.transfer.state;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.JsonMeaning;
import io.keylane.api.serialization.Layout;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.node.StartupException;
import io.keylane.protocol.OperatorConnections.LateConnection;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateSchema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Refuses an export of release 0.1.0 or 0.2.0 if the importing job has something that its format could not describe, so that
 * a change of it would not be detected.
 */
public final class EarlyExportGuard {
    private final ExportHeader header;
    private final JobGraph graph;
    private final Set<String> omissions = new LinkedHashSet<>();

    private EarlyExportGuard(ExportHeader header, JobGraph graph) {
        this.header = header;
        this.graph = graph;
    }

    /**
     * Accepts any job if {@code isJobUnchanged}, unless the header's operators disprove that.
     *
     * @throws StartupException that names all that the export lacks, and the remedy
     */
    public static void checkJob(
            ExportHeader header,
            JobGraph graph,
            List<StateFormat> formats,
            ImportedWatermarks watermarks,
            boolean isJobUnchanged) {
        // A listed operator that the job lacks proves no change, because release 0.2.0 listed removed operators too.
        List<String> unlistedNames =
                header.operators() == null ? List.of() : new OperatorChanges(header, graph).getUnlistedNames();
        if (isJobUnchanged && unlistedNames.isEmpty()) {
            return;
        }
        var guard = new EarlyExportGuard(header, graph);
        guard.inspectSources();
        guard.inspectStates(formats);
        LateConnection connection = watermarks.findLateConnection();
        if (connection != null) {
            guard.omissions.add("whether operator='%s' consumed the output of '%s'"
                    .formatted(connection.consumer(), connection.producer()));
        }
        if (!guard.omissions.isEmpty()) {
            String prefix = isJobUnchanged
                    ? "--unchanged-job does not apply, because the header does not list operator='%s'. "
                            .formatted(unlistedNames.get(0))
                    : "";
            throw new StartupException(prefix
                    + ("The export is of release 0.%d.0, which did not record %s. Run the exported version of the job with this"
                                    + " release, on its cluster's data or a savepoint, and export again. If only the export remains,"
                                    + " import it for that version with its offsets and --unchanged-job, and change the job afterwards")
                            .formatted(header.getFormatVersion(), String.join("; ", guard.omissions)));
        }
    }

    private void inspectSources() {
        Set<String> sources = findSources(Operation.Read.class);
        for (ExportHeader.Offset offset : header.listOffsets()) {
            if (sources.contains(offset.source()) && offset.hasEnded() && offset.endOffset() == null) {
                omissions.add("where source='%s' ended".formatted(offset.source()));
            }
        }
        // A source that is behind may be idle, or its pipeline was removed while another source advanced the watermark.
        List<SourcePosition> positions = header.toPositions();
        if (positions.stream().map(SourcePosition::source).distinct().count() > 1) {
            Set<String> eventTimeSources = findSources(Operation.EventTime.class);
            positions.stream()
                    .filter(position -> eventTimeSources.contains(position.source())
                            && position.watermark() < header.getMinWatermark())
                    .forEach(position -> omissions.add(
                            "whether the operators of source='%s' had been removed".formatted(position.source())));
        }
    }

    /** Returns the sources whose records reach an operation of {@code operationClass}. */
    private Set<String> findSources(Class<?> operationClass) {
        return graph.getNodes().stream()
                .filter(node -> operationClass.isInstance(node.operation()))
                .flatMap(node -> ImportedWatermarks.listSources(graph, node).stream())
                .collect(Collectors.toSet());
    }

    private void inspectStates(List<StateFormat> formats) {
        Set<String> operators =
                formats.stream().map(format -> format.schema().operator()).collect(Collectors.toSet());
        // If a listed operator is missing, the lines may have its entries under another name.
        boolean listsExportedNames =
                header.operators() != null && operators.containsAll(header.listDeclaredOperators());
        for (StateFormat format : formats) {
            StateSchema schema = format.schema();
            if (listsExportedNames && header.findOperator(schema.operator()) == null) {
                continue;
            }
            if (schema.kind() == StateSchema.Kind.TIMERS) {
                inspectKeys(schema.operator(), schema.keyFormat(), format.key());
            } else {
                if (schema.kind() == StateSchema.Kind.MAP) {
                    inspectKeys(format.getName(), schema.mapKeyFormat(), format.mapKey());
                }
                inspectValues(format.getName(), schema.valueFormat(), format.value());
            }
        }
    }

    private void inspectKeys(String name, String keyFormat, ValueJson<?> json) {
        ResolvingFormat format = ResolvingFormat.parseFormat(keyFormat);
        if (json.isBase64()) {
            omissions.add("the key format or window parameters of '%s'".formatted(name));
        } else if (format != null && format.encoding().equals("json") && hasUntypedNumbers(format.parseStructure())) {
            omissions.add("the notation of numbers in the keys of '%s'".formatted(name));
        }
        inspectJson(name, json);
    }

    private void inspectValues(String name, String valueFormat, ValueJson<?> json) {
        ResolvingFormat format = ResolvingFormat.parseFormat(valueFormat);
        if (json.isBase64() && header.base64Formats() == null) {
            omissions.add("the format of the values of '%s'".formatted(name));
        } else if (format != null && format.detail().equals(ResolvingFormat.NUMBERED_FIELDS)) {
            omissions.add("the removed Protobuf fields of '%s'".formatted(name));
        }
        inspectJson(name, json);
    }

    private void inspectJson(String name, ValueJson<?> json) {
        String mappedFormat = json.findMappedFormat();
        Class<?> valueClass = json.getSerializer().getValueClass();
        if (mappedFormat != null && JsonMeaning.dependsOnFormat(mappedFormat)) {
            omissions.add("the units or patterns of '%s'".formatted(name));
        } else if (mappedFormat == null && valueClass != null) {
            OmittedFields.listFields(valueClass)
                    .forEach(field -> omissions.add("field='%s' of '%s'".formatted(field, name)));
        }
    }

    /** The kind of a JDK or Jackson class is its simple name, and that of a job's class is "record". */
    private static boolean hasUntypedNumbers(Layout layout) {
        return Set.of("Object", "Number").contains(layout.kind())
                || layout.kind().endsWith("Node")
                || layout.children().stream().anyMatch(EarlyExportGuard::hasUntypedNumbers);
    }
}
