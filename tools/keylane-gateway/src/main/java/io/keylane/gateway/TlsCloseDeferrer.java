package io.keylane.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Precedes the TLS engine, which closes its output when it receives {@code close_notify}. That alert is encrypted, but is a client's last
 * record. So this passes one record at a time, and withholds the last received one, and the end of input, while a request is open.
 *
 * <p>Thread ownership: the channel's event loop.
 */
final class TlsCloseDeferrer extends ByteToMessageDecoder {
    private static final int HEADER_BYTES = 5;
    private static final int LENGTH_OFFSET = 3;
    /** RFC 5246, section 6.2.3. The engine refuses a longer record, and so plaintext HTTP, from its header. */
    private static final int MAX_RECORD_BYTES = HEADER_BYTES + (1 << 14) + 2048;

    private static final int MIN_CONTENT_TYPE = 20;
    private static final int MAX_CONTENT_TYPE = 23;

    private final BooleanSupplier hasOpenRequest;
    /** Null unless a record is withheld. */
    private @Nullable ChannelHandlerContext withholdingContext;

    private boolean hasDeferredShutdown;

    TlsCloseDeferrer(BooleanSupplier hasOpenRequest) {
        this.hasOpenRequest = hasOpenRequest;
    }

    /** Must follow the response to the last open request. */
    void resumeInput() {
        ChannelHandlerContext context = withholdingContext;
        if (context != null) {
            // The caller may run within decode.
            context.executor().execute(() -> passWithheldInput(context));
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (event instanceof ChannelInputShutdownEvent && withholdingContext != null) {
            hasDeferredShutdown = true;
        } else {
            super.userEventTriggered(context, event);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        withholdingContext = null;
        if (input.readableBytes() < HEADER_BYTES) {
            return;
        }
        int contentType = input.getUnsignedByte(input.readerIndex());
        int recordBytes = HEADER_BYTES + input.getUnsignedShort(input.readerIndex() + LENGTH_OFFSET);
        if (contentType < MIN_CONTENT_TYPE || contentType > MAX_CONTENT_TYPE || recordBytes > MAX_RECORD_BYTES) {
            output.add(input.readRetainedSlice(input.readableBytes()));
        } else if (recordBytes == input.readableBytes() && hasOpenRequest.getAsBoolean()) {
            withholdingContext = context;
        } else if (recordBytes <= input.readableBytes()) {
            output.add(input.readRetainedSlice(recordBytes));
        }
    }

    private void passWithheldInput(ChannelHandlerContext context) {
        if (!context.channel().isActive()) {
            return;
        }
        context.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
        if (hasDeferredShutdown) {
            hasDeferredShutdown = false;
            context.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }
    }
}
