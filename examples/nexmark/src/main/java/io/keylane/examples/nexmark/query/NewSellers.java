package io.keylane.examples.nexmark.query;

import io.keylane.api.DataStream;
import io.keylane.api.function.Either;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.AggregateFunction;
import io.keylane.api.window.Windows;
import io.keylane.examples.nexmark.model.Event.Auction;
import io.keylane.examples.nexmark.model.Event.Person;
import io.keylane.examples.nexmark.model.Row.NewSeller;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Query 8: the persons who registered and opened an auction in the same 10 seconds. It is a join within a window. */
public final class NewSellers
        implements AggregateFunction<Either<Person, Auction>, NewSellers.Activity, NewSellers.Activity> {
    private static final Duration WINDOW_SIZE = Duration.ofSeconds(10);
    private static final Serializer<Activity> ACTIVITY = Serializers.forRecord(Activity.class);

    /** {@code name} is null unless the person registered in the window. */
    public record Activity(@Nullable String name, boolean hasAuction) {}

    public static DataStream<NewSeller> defineQuery(EventStreams events) {
        return events.selectPersons()
                .keyBy(Person::id, Serializers.LONG, EventStreams.PERSON)
                .connect(events.selectAuctions().keyBy(Auction::seller, Serializers.LONG, EventStreams.AUCTION))
                .window(Windows.createTumbling(WINDOW_SIZE), event -> event.map(Person::dateTime, Auction::dateTime))
                .aggregate("new-sellers", new NewSellers(), ACTIVITY, (personId, window, activity, output) -> {
                    if (activity.name() != null && activity.hasAuction()) {
                        output.emit(new NewSeller(personId, activity.name(), window.startMillis()));
                    }
                });
    }

    @Override
    public Activity createAccumulator() {
        return new Activity(null, false);
    }

    @Override
    public Activity add(Either<Person, Auction> event, Activity activity) {
        return event.map(
                person -> new Activity(person.name(), activity.hasAuction()),
                auction -> new Activity(activity.name(), true));
    }

    @Override
    public Activity getResult(Activity activity) {
        return activity;
    }
}
