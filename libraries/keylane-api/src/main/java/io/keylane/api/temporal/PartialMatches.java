package io.keylane.api.temporal;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.WrapperSerializer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key in a {@link PatternFunction}. The key's records are numbered for as long as it has any match.
 *
 * @param matches the shortest first; that one also starts last
 * @param exclusionIndexes the steps before which the storing version had an exclusion; null if release 0.4.0 stored the matches
 * @param patternId identifies the exclusions against which the records were tested
 */
record PartialMatches<T>(List<Match<T>> matches, @Nullable BitSet exclusionIndexes, long patternId, long nextNumber) {
    /** The records of release 0.4.0 have the number 0. */
    static final long FIRST_NUMBER = 1;

    /** A record and its number for each step so far. */
    record Match<T>(List<T> records, List<Long> numbers) {
        Match<T> addRecord(T record, long number) {
            return new Match<>(
                    Stream.concat(records.stream(), Stream.of(record)).toList(),
                    Stream.concat(numbers.stream(), Stream.of(number)).toList());
        }

        /** Returns the step that followed or will follow the record with {@code number}, or a negative value if the match has that record. */
        int findNextStep(long number) {
            return -Collections.binarySearch(numbers, number) - 1;
        }
    }

    /** A match is never empty, so a size of 0 marks the fields that release 0.4.0 lacks. */
    record MatchSerializer<T>(Serializer<T> contentSerializer) implements WrapperSerializer<PartialMatches<T>, T> {
        @Override
        public void write(PartialMatches<T> partial, ByteWriter writer) {
            if (partial.exclusionIndexes != null) {
                writer.writeVarLong(0);
                writer.writeVarLong(partial.exclusionIndexes.cardinality());
                partial.exclusionIndexes.stream().forEach(writer::writeVarLong);
                writer.writeVarLong(partial.patternId);
                writer.writeVarLong(partial.nextNumber);
            }
            for (Match<T> match : partial.matches) {
                writer.writeVarLong(match.records.size());
                match.records.forEach(record -> writeContent(record, writer));
                if (partial.exclusionIndexes != null) {
                    match.numbers.forEach(writer::writeVarLong);
                }
            }
        }

        @Override
        public PartialMatches<T> read(ByteReader reader) {
            List<Match<T>> matches = new ArrayList<>();
            BitSet exclusionIndexes = null;
            long patternId = 0;
            long nextNumber = FIRST_NUMBER;
            while (reader.getRemainingBytes() > 0) {
                int size = reader.readVarInt();
                if (size == 0) {
                    exclusionIndexes = new BitSet();
                    for (int count = reader.readVarInt(); count > 0; count--) {
                        exclusionIndexes.set(reader.readVarInt());
                    }
                    patternId = reader.readVarLong();
                    nextNumber = reader.readVarLong();
                } else {
                    matches.add(new Match<>(
                            Stream.generate(() -> readContent(reader))
                                    .limit(size)
                                    .toList(),
                            exclusionIndexes == null
                                    ? Collections.nCopies(size, 0L)
                                    : Stream.generate(reader::readVarLong)
                                            .limit(size)
                                            .toList()));
                }
            }
            return new PartialMatches<>(matches, exclusionIndexes, patternId, nextNumber);
        }

        @Override
        public Serializer<PartialMatches<T>> withContentSerializer(Serializer<T> serializer) {
            return new MatchSerializer<>(serializer);
        }
    }
}
