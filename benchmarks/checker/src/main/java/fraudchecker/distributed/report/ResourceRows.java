package fraudchecker.distributed.report;

import static fraudchecker.distributed.report.Quantiles.formatLargest;
import static fraudchecker.distributed.report.Quantiles.formatNumber;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The rows of a {@link TimeTable} that say what the machines, their threads and their messages did. */
final class ResourceRows {
    private static final List<String> ROLES = List.of("worker", "storage", "coordinator", "broker", "load");

    private final List<HostFigures> hosts;
    private final double eventRate;
    private final Map<String, String> rows = new LinkedHashMap<>();

    ResourceRows(List<HostFigures> hosts, double eventRate) {
        this.hosts = hosts;
        this.eventRate = eventRate;
    }

    Map<String, String> formatRows() {
        addWaits();
        addLeader();
        for (String role : ROLES) {
            if (!listHosts(role).isEmpty()) {
                addMachines(role);
            }
        }
        rows.put(
                "Most stolen cores",
                formatLargest(
                        hosts.stream()
                                .collect(Collectors.toMap(
                                        host -> host.host() + " (" + host.role() + ")",
                                        host -> host.computeShare("stolen_cpu_ms"))),
                        name -> ""));
        rows.values().removeIf(String::isEmpty);
        return rows;
    }

    private void addWaits() {
        List<HostFigures> workers = listHosts("worker");
        Map<String, Double> waits =
                sumByName(workers, host -> host.rates().groupRates("keylane_task_source_wait_seconds_total", "cause"));
        if (waits.isEmpty()) {
            return;
        }
        double total = waits.values().stream().mapToDouble(Double::doubleValue).sum();
        waits.replaceAll((cause, seconds) -> 100 * seconds / total);
        rows.put("Sources wait for, % of their time", formatLargest(waits, cause -> ""));
        rows.put(
                "Unread input, ms of a worker's rate",
                formatQuantiles(
                        workers,
                        host -> 1000
                                * host.computeMeanGauge("keylane_task_source_lag")
                                / host.rates().sumRates("keylane_task_source_records_total")));
        rows.put("A worker's mean state read, ms", formatQuantiles(workers, host -> host.rates()
                .computeMeanMillis("keylane_task_read_latency_seconds", "")));
        rows.put("A storage node's mean fsync, ms", formatQuantiles(listHosts("storage"), host -> host.rates()
                .computeMeanMillis("keylane_storage_log_fsync_seconds", "")));
    }

    private void addLeader() {
        listHosts("coordinator").stream()
                .max(Comparator.comparingDouble(host -> host.computeMeanGauge("keylane_coordinator_leader")))
                .ifPresent(leader -> {
                    rows.put(
                            "The leader's messages/s: sent; received",
                            formatNumber(leader.rates().sumRates("keylane_transport_sent_messages_total")) + "; "
                                    + formatNumber(
                                            leader.rates().sumRates("keylane_transport_received_messages_total")));
                    rows.put("  the cores of its threads", formatLargest(leader.computeThreadCores(false), name -> ""));
                });
    }

    private void addMachines(String role) {
        List<HostFigures> selected = listHosts(role);
        rows.put("%d %s hosts".formatted(selected.size(), role), "median / 90% / highest");
        for (String state : List.of("user", "kernel", "idle", "iowait", "stolen")) {
            rows.put(
                    "  %s: %s cores".formatted(role, state),
                    formatQuantiles(selected, host -> host.computeShare(state + "_cpu_ms")));
        }
        rows.put(
                "  " + role + ": % stalled; disk busy; in GC",
                String.join(
                        "; ",
                        formatQuantiles(selected, host -> 100 * host.computeShare("stalled_ms")),
                        formatQuantiles(selected, host -> 100 * host.computeShare("disk_busy_ms")),
                        formatQuantiles(
                                selected,
                                host -> host.scrapes().isEmpty()
                                        ? Double.NaN
                                        : 100 * host.rates().sumRates("jvm_gc_pause_seconds_sum"))));
        rows.put("  " + role + ": sent packets/s", formatQuantiles(selected, host -> host.computeRate("sent_packets")));
        Map<String, Double> runMicros = sumByName(selected, host -> host.computeThreadCores(false));
        Map<String, Double> queueCores = sumByName(selected, host -> host.computeThreadCores(true));
        runMicros.replaceAll((name, cores) -> 1e6 * cores / eventRate);
        rows.put(
                "  " + role + ": threads' us/event + run queue",
                formatLargest(
                        runMicros, name -> " + " + formatNumber(1e6 * queueCores.getOrDefault(name, 0.0) / eventRate)));
        Map<String, Double> messageRates = sumByName(
                selected, host -> host.rates().groupRates("keylane_transport_submitted_messages_total", "kind"));
        Map<String, Double> byteRates =
                sumByName(selected, host -> host.rates().groupRates("keylane_transport_submitted_bytes_total", "kind"));
        Map<String, Double> hostRates = new HashMap<>(messageRates);
        hostRates.replaceAll((kind, rate) -> rate / selected.size());
        rows.put("  " + role + ": messages/s per host", formatLargest(hostRates, kind -> " of %s B"
                .formatted(formatNumber(byteRates.getOrDefault(kind, 0.0) / messageRates.getOrDefault(kind, 0.0)))));
    }

    private List<HostFigures> listHosts(String role) {
        return hosts.stream().filter(host -> host.role().equals(role)).toList();
    }

    private static Map<String, Double> sumByName(
            List<HostFigures> selected, Function<HostFigures, Map<String, Double>> figures) {
        Map<String, Double> sums = new HashMap<>();
        selected.forEach(host -> figures.apply(host).forEach((name, value) -> sums.merge(name, value, Double::sum)));
        return sums;
    }

    private static String formatQuantiles(List<HostFigures> selected, ToDoubleFunction<HostFigures> figure) {
        return new Quantiles(selected.stream().mapToDouble(figure)).formatValues(0.5, 0.9, 1);
    }
}
