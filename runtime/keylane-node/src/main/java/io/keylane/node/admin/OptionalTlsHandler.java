package io.keylane.node.admin;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lets a client choose TLS on a port that does not require it, so that a scraper can authenticate the node before it sends its token.
 * Unlike Netty's {@code OptionalSslHandler}, it loads no certificate until a client does.
 */
final class OptionalTlsHandler extends ByteToMessageDecoder {
    private static final byte TLS_HANDSHAKE_RECORD = 22;

    private final Supplier<SslContext> tls;

    OptionalTlsHandler(Supplier<SslContext> tls) {
        this.tls = tls;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD) {
            context.pipeline().replace(this, "tls", tls.get().newHandler(context.alloc()));
        } else {
            context.pipeline().remove(this);
        }
    }
}
