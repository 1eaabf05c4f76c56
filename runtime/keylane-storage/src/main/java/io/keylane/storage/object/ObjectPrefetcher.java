package io.keylane.storage.object;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sequence of objects with several ranged requests in flight, so that neither the latency of a request nor the rate of one
 * connection limits it. A sequential reader fetches each byte once. Not thread-safe.
 */
public final class ObjectPrefetcher {
    private static final int BLOCK_BYTES = 2 << 20;
    private static final int MAX_BLOCK_COUNT = 8;

    private record Block(ObjectName name, long offset, int length) {}

    private final ObjectStoreAccess access;
    private final Map<Block, CompletableFuture<byte[]>> contentsByBlock = new HashMap<>();
    private Map<ObjectName, Long> sizesByObject = Map.of();

    public ObjectPrefetcher(ObjectStoreAccess access) {
        this.access = access;
    }

    /** Sets the objects that will be read, in the iteration order of {@code newSizesByObject}. */
    public void setSequence(Map<ObjectName, Long> newSizesByObject) {
        sizesByObject = newSizesByObject;
    }

    /** The object must be in the sequence whenever it is read. */
    public ByteRanges openObject(ObjectName name) {
        return (position, length) -> readRange(name, position, length);
    }

    private byte @Nullable [] readRange(ObjectName name, long position, int length) throws IOException {
        if (position < 0 || length < 0 || position + length > Objects.requireNonNull(sizesByObject.get(name))) {
            return null;
        }
        ByteBuffer range = ByteBuffer.allocate(length);
        while (range.hasRemaining()) {
            long nextPosition = position + range.position();
            int start = (int) (nextPosition % BLOCK_BYTES);
            byte[] block = readBlock(name, nextPosition - start);
            if (block.length <= start) {
                return null;
            }
            range.put(block, start, Math.min(range.remaining(), block.length - start));
        }
        return range.array();
    }

    private byte[] readBlock(ObjectName name, long offset) throws IOException {
        List<Block> blocks = listNextBlocks(name, offset);
        contentsByBlock.keySet().retainAll(blocks);
        List<CompletableFuture<byte[]>> contents = blocks.stream()
                .map(block -> contentsByBlock.computeIfAbsent(block, this::startRequest))
                .toList();
        try {
            return contents.get(0).join();
        } catch (CompletionException exception) {
            contentsByBlock.clear();
            if (exception.getCause() instanceof UncheckedIOException failure) {
                throw Objects.requireNonNull(failure.getCause());
            }
            throw exception;
        }
    }

    private List<Block> listNextBlocks(ObjectName firstName, long firstOffset) {
        List<Block> blocks = new ArrayList<>();
        sizesByObject.forEach((name, size) -> {
            if (name.equals(firstName) || !blocks.isEmpty()) {
                for (long offset = blocks.isEmpty() ? firstOffset : 0;
                        offset < size && blocks.size() < MAX_BLOCK_COUNT;
                        offset += BLOCK_BYTES) {
                    blocks.add(new Block(name, offset, (int) Math.min(BLOCK_BYTES, size - offset)));
                }
            }
        });
        return blocks;
    }

    private CompletableFuture<byte[]> startRequest(Block block) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return access.getStore().readRange(block.name, block.offset, block.length);
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                },
                access.getExecutor());
    }
}
