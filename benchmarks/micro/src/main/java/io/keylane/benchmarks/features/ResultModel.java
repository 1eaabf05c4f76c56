package io.keylane.benchmarks.features;

import io.keylane.api.window.Windows;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Computes the published results of a mode by brute force. */
final class ResultModel {
    private static final Comparator<Result> ORDER =
            Comparator.comparing(Result::card).thenComparing(Result::id);

    /** Beyond this index of a card's payments, only one result in 1,000 has its values checked. */
    private static final int MAX_FULLY_CHECKED_INDEX = 100_000;

    private ResultModel() {}

    /** Returns the number of results, and throws unless they equal the model's. */
    static int verifyOutput(Workload workload, String mode, Path outputDirectory) throws IOException {
        List<Result> expected =
                workload.generatePayments().collect(Collectors.groupingBy(Payment::card)).values().stream()
                        .flatMap(payments -> computeResults(mode, payments))
                        .sorted(ORDER)
                        .toList();
        List<Result> actual = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(outputDirectory, "[!._]*.jsonl")) {
            for (Path file : files) {
                Files.readAllLines(file)
                        .forEach(line -> actual.add(Result.JSON.fromBytes(line.getBytes(StandardCharsets.UTF_8))));
            }
        }
        actual.sort(ORDER);
        if (actual.size() != expected.size()) {
            throw new IllegalStateException("resultCount=%d, expected %d".formatted(actual.size(), expected.size()));
        }
        for (int index = 0; index < expected.size(); index++) {
            verifyResult(actual.get(index), expected.get(index));
        }
        return expected.size();
    }

    /** {@code history} has the card's payments up to that of {@code actual}. */
    static void verifyFeatures(Result actual, List<Payment> history) {
        double[] values = selectWindows(history)
                .flatMapToDouble(ResultModel::computeFeatures)
                .toArray();
        verifyResult(actual, Result.create(actual.card(), actual.id(), values));
    }

    private static void verifyResult(Result actual, Result expected) {
        if (!matchesResult(actual, expected)) {
            throw new IllegalStateException("%s, expected %s".formatted(actual, expected));
        }
    }

    /** A distinct count above 64 may be off by five standard errors, and a lower one by one hash collision. */
    private static boolean matchesResult(Result actual, Result expected) {
        return ORDER.compare(actual, expected) == 0
                && actual.values().size() >= expected.values().size()
                && IntStream.range(0, expected.values().size()).allMatch(index -> {
                    double value = expected.values().get(index);
                    double tolerance =
                            switch (index % FeatureJob.FEATURE_COUNT) {
                                case 4, 5 -> 1e-9 * value + 1e-4;
                                case 9 -> value > 64 ? 5 * 0.049 * value : 1;
                                default -> 0;
                            };
                    return Math.abs(actual.values().get(index) - value) <= tolerance;
                });
    }

    private static Stream<Result> computeResults(String mode, List<Payment> payments) {
        return switch (mode) {
            case "value" -> computeSamples(payments, history -> DoubleStream.of(history.size() - 1));
            case "rolling" ->
                computeSamples(
                        payments, history -> selectWindows(history).flatMapToDouble(ResultModel::computeFeatures));
            case "seek" ->
                computeSamples(payments, history -> selectWindows(history)
                        .mapToDouble(window -> (double) window.get(0).amount()));
            default -> countWindows(FeatureJob.selectWindows(mode), payments);
        };
    }

    /** {@code function} receives a card's payments up to a sampled one. */
    private static Stream<Result> computeSamples(
            List<Payment> payments, Function<List<Payment>, DoubleStream> function) {
        return IntStream.range(0, payments.size())
                .filter(index -> payments.get(index).belongsToSample())
                .mapToObj(index -> Result.create(
                        payments.get(index).card(),
                        payments.get(index).id(),
                        index <= MAX_FULLY_CHECKED_INDEX || payments.get(index).id() % 1_000_000 == 0
                                ? function.apply(payments.subList(0, index + 1)).toArray()
                                : new double[0]));
    }

    private static Stream<List<Payment>> selectWindows(List<Payment> history) {
        long endMillis = history.get(history.size() - 1).time();
        return FeatureJob.WINDOWS.stream().map(window -> history.stream()
                .filter(payment -> payment.time() > endMillis - window.toMillis())
                .toList());
    }

    private static DoubleStream computeFeatures(List<Payment> window) {
        var amounts = window.stream().mapToDouble(Payment::amount).summaryStatistics();
        var foreign = window.stream()
                .filter(Payment::foreign)
                .mapToDouble(Payment::amount)
                .summaryStatistics();
        return DoubleStream.of(
                window.size(),
                amounts.getSum(),
                amounts.getMin(),
                amounts.getMax(),
                amounts.getAverage(),
                window.stream()
                                .mapToDouble(payment -> Math.pow(payment.amount() - amounts.getAverage(), 2))
                                .sum()
                        / window.size(),
                (double) foreign.getCount(),
                foreign.getSum(),
                (double) window.stream().filter(Payment::declined).count(),
                (double) window.stream().map(Payment::merchant).distinct().count());
    }

    private static Stream<Result> countWindows(Windows windows, List<Payment> payments) {
        String card = payments.get(0).card();
        Map<Long, Integer> countsByEnd = new HashMap<>();
        long sessionEndMillis = Long.MIN_VALUE;
        for (Payment payment : payments) {
            if (windows instanceof Windows.Sliding sliding) {
                for (long endMillis = (payment.time() / sliding.slideMillis() + 1) * sliding.slideMillis();
                        endMillis - sliding.sizeMillis() <= payment.time();
                        endMillis += sliding.slideMillis()) {
                    if (FeatureJob.isSampled(card, endMillis)) {
                        countsByEnd.merge(endMillis, 1, Integer::sum);
                    }
                }
            } else {
                int count = payment.time() <= sessionEndMillis
                        ? Objects.requireNonNull(countsByEnd.remove(sessionEndMillis))
                        : 0;
                sessionEndMillis = payment.time() + FeatureJob.SESSION_GAP.toMillis();
                countsByEnd.put(sessionEndMillis, count + 1);
            }
        }
        return countsByEnd.entrySet().stream()
                .filter(entry -> FeatureJob.isSampled(card, entry.getKey()))
                .map(entry -> Result.create(card, entry.getKey(), entry.getValue()));
    }
}
