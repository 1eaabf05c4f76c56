package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ForwardingReader;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.MalformedBytesException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/** Applies a decoder to the records of a topic, on the task's thread. */
record DecodingSource<T>(Source<ConsumerRecord<byte[], byte[]>> source, KafkaDecoder<T> decoder) implements Source<T> {
    @Override
    public List<PartitionOffset> discoverPartitions() {
        return source.discoverPartitions();
    }

    @Override
    public List<PartitionOffset> listPartitions() {
        return source.listPartitions();
    }

    @Override
    public boolean isSequential() {
        return source.isSequential();
    }

    @Override
    public List<PartitionBoundary> discoverBoundaries(String identity, int partitionCount) {
        return source.discoverBoundaries(identity, partitionCount);
    }

    @Override
    public KeyMovement discoverKeyMovement() {
        return source.discoverKeyMovement();
    }

    @Override
    public void setAlignment(ReaderAlignment alignment) {
        source.setAlignment(alignment);
    }

    @Override
    public Optional<String> computeFingerprint(PartitionOffset offset) {
        return source.computeFingerprint(offset);
    }

    @Override
    public long findOffset(int partition, String fingerprint) {
        return source.findOffset(partition, fingerprint);
    }

    @Override
    public long findRecord(int partition, String fingerprint) {
        return source.findRecord(partition, fingerprint);
    }

    @Override
    public String describeOutage() {
        return source.describeOutage();
    }

    @Override
    public void commitOffsets(String jobName, List<PartitionOffset> offsets) {
        source.commitOffsets(jobName, offsets);
    }

    @Override
    public SourceReader<T> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        SourceReader<ConsumerRecord<byte[], byte[]>> reader = source.openReader(partitions, wakeUp);
        return new ForwardingReader<>(reader) {
            @Override
            public int pollRecords(SourceOutput<T> output, int maxRecordCount) {
                return reader.pollRecords(new DecodingOutput<>(output, decoder), maxRecordCount);
            }
        };
    }

    /** A decoder may change its input, for example decrypt it in place, and a dead letter must have the original. */
    static <T> @Nullable T decodeCopy(KafkaDecoder<T> decoder, ConsumerRecord<byte[], byte[]> record) {
        ConsumerRecord<byte[], byte[]> copy = copyRecord(record);
        try {
            return decoder.decodeRecord(copy);
        } catch (MalformedBytesException exception) {
            // The original lacks the refused bytes if the decoder has changed them.
            throw InvalidRecordException.declareIfRefused(exception, () -> copy);
        }
    }

    private static ConsumerRecord<byte[], byte[]> copyRecord(ConsumerRecord<byte[], byte[]> record) {
        RecordHeaders headers = new RecordHeaders();
        record.headers().forEach(header -> headers.add(header.key(), copyBytes(header.value())));
        return new ConsumerRecord<>(
                record.topic(),
                record.partition(),
                record.offset(),
                record.timestamp(),
                record.timestampType(),
                record.serializedKeySize(),
                record.serializedValueSize(),
                copyBytes(record.key()),
                copyBytes(record.value()),
                headers,
                record.leaderEpoch());
    }

    private static byte @Nullable [] copyBytes(byte @Nullable [] bytes) {
        return bytes == null ? null : bytes.clone();
    }

    private record DecodingOutput<T>(SourceOutput<T> output, KafkaDecoder<T> decoder)
            implements SourceOutput<ConsumerRecord<byte[], byte[]>> {
        @Override
        public void emitRecord(int partition, long offset, ConsumerRecord<byte[], byte[]> record) {
            T decoded;
            try {
                decoded = output.isSkipped(partition, offset) ? null : decoder.decodeRecord(record);
            } catch (Exception exception) {
                RuntimeException failure = InvalidRecordException.isDeclaredBy(exception, () -> record)
                        ? new ConnectorException(describeRecord(record) + exception.getMessage(), exception)
                        : new CodecException(describeRecord(record) + exception, exception);
                output.rejectRecord(partition, offset, record, failure);
                return;
            } catch (OutOfMemoryError error) {
                throw error;
            } catch (Error error) {
                // With that cause, the record can be skipped, but does not become a dead letter.
                var failure = new ConnectorException(
                        describeRecord(record) + error.getClass().getName(), new UnattributedException(error));
                output.rejectRecord(partition, offset, record, failure);
                return;
            }
            if (decoded == null) {
                output.skipRecord(partition, offset);
            } else {
                output.emitRecord(partition, offset, decoded);
            }
        }

        @Override
        public boolean isPaused(int partition) {
            return output.isPaused(partition);
        }

        @Override
        public boolean holdCheckpoint(BooleanSupplier isConfirmed) {
            return output.holdCheckpoint(isConfirmed);
        }

        @Override
        public boolean isFull() {
            return output.isFull();
        }

        @Override
        public void advanceOffset(int partition, long nextOffset) {
            output.advanceOffset(partition, nextOffset);
        }

        @Override
        public void reportRemovedRecords(int partition, long maxTimeMillis) {
            output.reportRemovedRecords(partition, maxTimeMillis);
        }

        @Override
        public void advanceWatermark(int partition, long watermarkMillis) {
            output.advanceWatermark(partition, watermarkMillis);
        }

        @Override
        public void reportPartitionCount(int count) {
            output.reportPartitionCount(count);
        }

        @Override
        public void endPartition(int partition) {
            output.endPartition(partition);
        }

        private static String describeRecord(ConsumerRecord<?, ?> record) {
            return "Cannot decode topic='%s', partition=%d, offset=%d: "
                    .formatted(record.topic(), record.partition(), record.offset());
        }
    }
}
