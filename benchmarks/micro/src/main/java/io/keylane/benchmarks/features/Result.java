package io.keylane.benchmarks.features;

import io.keylane.json.JsonFormat;
import java.util.List;
import java.util.stream.DoubleStream;

/** The output of each job. {@code id} is that of a payment, or the end of a window. */
record Result(String card, long id, List<Double> values) {
    static final JsonFormat<Result> JSON = JsonFormat.forClass(Result.class);

    static Result create(String card, long id, double... values) {
        return new Result(card, id, DoubleStream.of(values).boxed().toList());
    }
}
