package io.keylane.kafka.publish;

import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;

/** The producer properties that the connector applies itself. */
public record ProducerSettings(
        Compression compression,
        int maxBatchBytes,
        int maxRequestBytes,
        int requestTimeoutMillis,
        int deliveryTimeoutMillis,
        int transactionTimeoutMillis,
        long maxBlockMillis) {
    public static ProducerSettings parseConfig(ProducerConfig config) {
        int maxRequestBytes = config.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG);
        return new ProducerSettings(
                createCompression(config),
                Math.min(config.getInt(ProducerConfig.BATCH_SIZE_CONFIG), maxRequestBytes),
                maxRequestBytes,
                config.getInt(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG),
                config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG),
                config.getInt(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG),
                config.getLong(ProducerConfig.MAX_BLOCK_MS_CONFIG));
    }

    private static Compression createCompression(ProducerConfig config) {
        CompressionType type = CompressionType.forName(config.getString(ProducerConfig.COMPRESSION_TYPE_CONFIG));
        return switch (type) {
            case GZIP ->
                Compression.gzip()
                        .level(config.getInt(ProducerConfig.COMPRESSION_GZIP_LEVEL_CONFIG))
                        .build();
            case LZ4 ->
                Compression.lz4()
                        .level(config.getInt(ProducerConfig.COMPRESSION_LZ4_LEVEL_CONFIG))
                        .build();
            case ZSTD ->
                Compression.zstd()
                        .level(config.getInt(ProducerConfig.COMPRESSION_ZSTD_LEVEL_CONFIG))
                        .build();
            case NONE, SNAPPY -> Compression.of(type).build();
        };
    }
}
