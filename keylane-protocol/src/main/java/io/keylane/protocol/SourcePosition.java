package io.keylane.protocol;

/** The next offset and the watermark of one source partition. The first watermark is {@link Long#MIN_VALUE}. */
public record SourcePosition(String source, int partition, String identity, long offset, long watermark) {}
