package io.keylane.engine.model;

import static io.keylane.engine.model.Choices.chooseOne;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.AsyncCallException;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.PageRequest;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.timer.TaskClock;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A keyed function whose operations are a pseudorandom function of its input and of the values that it has read. Each
 * callback emits those values, so a wrong read shows in the output and changes all that follows.
 */
final class ProgramFunction implements KeyedFunction<String, InputRecord, Observation> {
    static final SideOutput<Observation> SIDE_OUTPUT = new SideOutput<>("side");

    /**
     * The tags that a record sets, then those that their timers set, and so on: every chain of timers ends. U+FF5E
     * sorts below U+1F600 in UTF-8 and above it in UTF-16.
     */
    private static final List<List<String>> TAG_GENERATIONS =
            List.of(List.of("", "m", "\uFF5E", "\uD83D\uDE00"), List.of("a", "z"), List.of("b"));

    private static final int MAX_CALLBACK_COUNT = 4;

    /** Processing-time timers are set within this time from the start of the simulation. */
    private static final int PROCESSING_HORIZON_MILLIS = 4000;

    static final class ProgramException extends RuntimeException {
        private static final long serialVersionUID = 1;

        final long watermark;

        ProgramException(String message, long watermark) {
            super(message, null, false, false);
            this.watermark = watermark;
        }
    }

    private final Program program;
    private final String operator;
    private final Runnable beforeCallback;
    private final List<State<String>> states;
    private final CollectionProgram collections;
    private final AsyncCall<Integer, String> call;

    ProgramFunction(
            Program program,
            String operator,
            Runnable beforeCallback,
            Function<Integer, CompletionStage<String>> service) {
        this.program = program;
        this.operator = operator;
        this.beforeCallback = beforeCallback;
        Duration ttl = Duration.ofMillis(program.ttlMillis());
        this.states = List.of(
                ValueState.declare("value", Serializers.STRING),
                ValueState.declare("expiring-value", Serializers.STRING).withTtl(ttl, ProgramFunction::parseTime),
                MapState.declare("map", Serializers.STRING, Serializers.STRING),
                MapState.declare("expiring-map", Serializers.STRING, Serializers.STRING)
                        .withTtl(ttl, ProgramFunction::parseTime));
        this.collections = new CollectionProgram(program, List.of(castToMap(states.get(2)), castToMap(states.get(3))));
        this.call = new AsyncCall<>("service", service, SimulatedService.TIMEOUT, 1 + Math.floorMod(program.seed(), 4));
    }

    @Override
    public List<State<?>> getStates() {
        return Stream.<State<?>>concat(states.stream(), collections.streamStates())
                .toList();
    }

    @Override
    public Callback<Observation> processRecord(String key, InputRecord record, StateReader reader) {
        long seed = record.offset() * 1000 + record.partition();
        return new Invocation(key, record, record.eventTimeMillis(), 0, seed).runBody(reader);
    }

    @Override
    public Callback<Observation> processTimer(String key, Timer timer, StateReader reader) {
        int generation = 0;
        while (!TAG_GENERATIONS.get(generation).contains(timer.tag().split(":", -1)[0])) {
            generation++;
        }
        long seed = Objects.hash(key, timer.timeMillis(), timer.tag());
        // A processing time may be far from all event times, and a timer near it would be due at once or never.
        long timeMillis = timer.domain() == TimeDomain.EVENT_TIME ? timer.timeMillis() : timer.timeMillis() % 1000;
        return new Invocation(key, timer, timeMillis, generation + 1, seed).runBody(reader);
    }

    static long parseTime(String value) {
        return value.isEmpty() ? 0 : Long.parseLong(value, 0, value.indexOf(' '), 10);
    }

    private final class Invocation implements Callback<Observation> {
        private final String key;
        private final Object cause;
        private final long timeMillis;
        private final int tagGeneration;
        private final List<StateFuture<String>> futures = new ArrayList<>();
        private final List<PageRequest<?>> nextPages = new ArrayList<>();
        private SplittableRandom random;
        private int callbackCount;

        Invocation(String key, Object cause, long timeMillis, int tagGeneration, long seed) {
            this.key = key;
            this.cause = cause;
            this.timeMillis = timeMillis;
            this.tagGeneration = tagGeneration;
            this.random = new SplittableRandom(program.seed() + seed * 31 + operator.hashCode());
        }

        Invocation runBody(StateReader reader) {
            for (int count = random.nextInt(program.maxOperationCount() + 1); count > 0; count--) {
                requestRead(reader);
            }
            throwRandomly(program.throwProbability() / 3, "body", Observation.UNKNOWN_WATERMARK);
            return this;
        }

        @Override
        public void run(KeyContext<Observation> context) {
            beforeCallback.run();
            if (cause instanceof Timer timer
                    && timer.domain() == TimeDomain.PROCESSING_TIME
                    && context.getWatermark() < TaskClock.FINAL_WATERMARK) {
                assertThat(context.getProcessingTime())
                        .as("P4: processing time")
                        .isGreaterThanOrEqualTo(timer.timeMillis());
            }
            String values = futures.stream().map(StateFuture::get).toList().toString();
            random = new SplittableRandom(random.nextLong() + values.hashCode());
            context.emit(new Observation(operator, key, cause, context.getWatermark(), values));
            boolean continues =
                    ++callbackCount < MAX_CALLBACK_COUNT && random.nextDouble() < program.continueProbability();
            for (int count = random.nextInt(program.maxOperationCount() + 1); count > 0; count--) {
                if (continues && random.nextBoolean()) {
                    requestRead(context);
                }
                if (random.nextDouble() < program.timerProbability()) {
                    changeTimer(context);
                } else {
                    writeState(context);
                }
            }
            if (random.nextInt(8) == 0) {
                context.emit(SIDE_OUTPUT, new Observation(operator, key, cause, context.getWatermark(), "extra"));
            }
            if (continues) {
                if (isDrawn(program.features().callProbability())) {
                    requestCall(context);
                }
                requestRead(context);
                context.continueWith(this);
            }
            throwRandomly(program.throwProbability(), values, context.getWatermark());
        }

        private boolean isDrawn(double probability) {
            return probability > 0 && random.nextDouble() < probability;
        }

        private void requestCall(KeyContext<Observation> context) {
            CallFuture<String> response = context.callAsync(call, random.nextInt(1000));
            futures.add(() -> {
                try {
                    return response.get();
                } catch (AsyncCallException exception) {
                    return exception.getCause().getClass().getSimpleName();
                }
            });
        }

        private void requestRead(StateReader reader) {
            if (isDrawn(program.features().collectionProbability())) {
                futures.add(collections.requestRead(reader, random, nextPages));
                return;
            }
            State<String> state = chooseState();
            futures.add(
                    state instanceof ValueState<String> value
                            ? reader.read(value)
                            : reader.read(castToMap(state), chooseMapKey()));
        }

        private void writeState(KeyContext<Observation> context) {
            if (isDrawn(program.features().collectionProbability())) {
                collections.writeState(context, random, createValue());
                return;
            }
            State<String> state = chooseState();
            boolean removes = random.nextInt(4) == 0;
            if (state instanceof ValueState<String> value) {
                if (removes) {
                    context.remove(value);
                } else {
                    context.put(value, createValue());
                }
            } else if (removes) {
                context.remove(castToMap(state), chooseMapKey());
            } else {
                context.put(castToMap(state), chooseMapKey(), createValue());
            }
        }

        private void changeProcessingTimer(KeyContext<Observation> context) {
            long time = SimulatedNode.START_EPOCH_MILLIS + random.nextInt(PROCESSING_HORIZON_MILLIS) / 500 * 500L;
            if (tagGeneration < TAG_GENERATIONS.size() && random.nextBoolean()) {
                context.setProcessingTimer(time, chooseTag(tagGeneration));
            } else {
                context.deleteProcessingTimer(time, chooseTag(chooseOne(random, 0, 0, 1, 2)));
            }
        }

        private void changeTimer(KeyContext<Observation> context) {
            if (isDrawn(program.features().processingTimerProbability())) {
                changeProcessingTimer(context);
                return;
            }
            int horizonMillis = program.timerHorizonMillis();
            long time = timeMillis + chooseOne(random, 0, random.nextInt(-horizonMillis / 4, horizonMillis));
            time -= Math.floorMod(time, program.timerStepMillis());
            int batchSize = program.features().timerBatchSize();
            if (batchSize > 1 && tagGeneration > 0 && random.nextBoolean()) {
                time = timeMillis;
            }
            if (batchSize > 1 && tagGeneration == 0 && random.nextInt(4) == 0) {
                for (int index = 0; index < batchSize; index++) {
                    context.setTimer(time, chooseTag(0));
                }
            } else if (tagGeneration < TAG_GENERATIONS.size() && random.nextInt(3) != 0) {
                context.setTimer(time, chooseTag(tagGeneration));
            } else {
                context.deleteTimer(time, chooseTag(chooseOne(random, 0, 0, 1, 2)));
            }
        }

        private void throwRandomly(double probability, String message, long watermark) {
            if (random.nextDouble() < probability) {
                throw new ProgramException(message, watermark);
            }
        }

        private String createValue() {
            if (random.nextInt(8) == 0) {
                return "";
            }
            return timeMillis + " " + random.nextInt(1000) + "_".repeat(random.nextInt(program.maxPaddingLength() + 1));
        }

        private State<String> chooseState() {
            return states.get(random.nextInt(states.size()));
        }

        private String chooseMapKey() {
            return Program.formatKey(random.nextInt(program.mapKeyCount()));
        }

        private String chooseTag(int generation) {
            List<String> tags = TAG_GENERATIONS.get(generation);
            String tag = tags.get(random.nextInt(tags.size()));
            int batchSize = program.features().timerBatchSize();
            return batchSize == 1 ? tag : tag + ":" + random.nextInt(batchSize / 2);
        }
    }

    @SuppressWarnings("unchecked") // Every map state of this function has string keys.
    private static MapState<String, String> castToMap(State<String> state) {
        return (MapState<String, String>) state;
    }
}
