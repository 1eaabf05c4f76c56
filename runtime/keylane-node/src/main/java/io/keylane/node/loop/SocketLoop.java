package io.keylane.node.loop;

import io.keylane.node.StartupException;
import io.keylane.protocol.runtime.EventLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on a Netty thread that also owns sockets: epoll where its library loads, otherwise NIO.
 *
 * <p>Netty runs its task queue for up to a second before it polls sockets or timers again. Actions therefore have
 * their own queue, which is drained for {@code QUANTUM_NANOS} at a time.
 */
public final class SocketLoop implements EventLoop, AutoCloseable {
    private static final long QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final int CLOSE_TIMEOUT_SECONDS = 5;

    private final EventLoopGroup group;
    private final io.netty.channel.EventLoop executor;
    private final Consumer<Throwable> failureHandler;
    private final Queue<Runnable> actions = new MpscUnboundedAtomicArrayQueue<>(1024);
    private final AtomicBoolean isDrainPending = new AtomicBoolean();
    private final Runnable drainTask = this::drainActions;
    private final @Nullable BatchTimer batchTimer;
    private volatile boolean isShutDown;

    /** If an action throws, the loop drops all later ones and calls {@code failureHandler}. */
    public SocketLoop(String name, Consumer<Throwable> failureHandler) {
        this(name, Duration.ZERO, failureHandler);
    }

    /** {@code pollInterval} is the shortest time between two batches. If it is zero, nothing waits for a batch. */
    public SocketLoop(String name, Duration pollInterval, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        group = createGroup(name, 1);
        batchTimer = pollInterval.isZero() ? null : new BatchTimer(this, pollInterval.toNanos());
        executor = group.next();
    }

    /** Returns daemon threads for sockets. */
    public static EventLoopGroup createGroup(String name, int threadCount) {
        IoHandlerFactory factory = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(threadCount, new DefaultThreadFactory(name, true), factory);
    }

    /** Returns a bootstrap for outgoing connections on this loop. */
    public Bootstrap createBootstrap() {
        return new Bootstrap()
                .group(group)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
    }

    /**
     * Listens on {@code address} and returns the bound port. Blocks, so the loop's own thread must not call it.
     *
     * @param settingName the setting of the port, for the {@link StartupException} if binding fails
     */
    public int bindPort(InetSocketAddress address, String settingName, Consumer<Channel> initializer) {
        return bindPort(group, address, settingName, initializer);
    }

    /** Likewise for a group from {@link #createGroup}. */
    public static int bindPort(
            EventLoopGroup group, InetSocketAddress address, String settingName, Consumer<Channel> initializer) {
        ChannelFuture binding = new ServerBootstrap()
                .group(group)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(initializer))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new StartupException(
                    "Cannot listen on %s with %s=%d: %s"
                            .formatted(
                                    address.getHostString(),
                                    settingName,
                                    address.getPort(),
                                    binding.cause().getMessage()),
                    binding.cause());
        }
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    public static ChannelHandler createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable action) {
        if (isShutDown) {
            return;
        }
        actions.add(action);
        if (!isDrainPending.get() && isDrainPending.compareAndSet(false, true)) {
            try {
                executor.execute(drainTask);
            } catch (RejectedExecutionException closed) {
                isShutDown = true;
            }
        }
    }

    @Override
    public ScheduledAction schedule(long delayNanos, Runnable action) {
        Runnable task = () -> {
            if (!isShutDown) {
                runAction(action);
            }
        };
        try {
            Future<?> future = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
            return () -> future.cancel(false);
        } catch (RejectedExecutionException closed) {
            return () -> {};
        }
    }

    /** Stops the actions. The sockets stay open until {@link #close}. */
    @Override
    public void shutDown() {
        isShutDown = true;
    }

    @Override
    public void executeInBatch(Runnable action) {
        if (batchTimer == null) {
            execute(action);
        } else {
            batchTimer.addAction(action);
        }
    }

    /** Keeps further input of {@code channel} from waking the loop before its next batch. Only the loop calls it. */
    public void pauseUntilNextBatch(Channel channel) {
        if (batchTimer != null && channel.config().isAutoRead()) {
            channel.config().setAutoRead(false);
            batchTimer.addSocketResumption(() -> channel.config().setAutoRead(true));
        }
    }

    public boolean isShutDown() {
        return isShutDown;
    }

    /** Treats {@code failure}, from a socket callback on this loop, like that of an action. */
    public void reportFailure(Throwable failure) {
        isShutDown = true;
        actions.clear();
        failureHandler.accept(failure);
    }

    /** Closes all sockets and ends the thread. Other threads wait for that. */
    @Override
    public void close() {
        shutDown();
        var termination = group.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (!executor.inEventLoop()) {
            termination.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // drainTask reports its own failures.
    private void drainActions() {
        long deadlineNanos = getNanos() + QUANTUM_NANOS;
        do {
            Runnable action = actions.poll();
            if (action != null) {
                runAction(action);
            } else {
                isDrainPending.set(false);
                if (actions.isEmpty() || !isDrainPending.compareAndSet(false, true)) {
                    return;
                }
            }
        } while (getNanos() - deadlineNanos < 0 || isShutDown);
        // Netty runs a scheduled task only after its next poll of the sockets.
        executor.schedule(drainTask, 0, TimeUnit.NANOSECONDS);
    }

    private void runAction(Runnable action) {
        try {
            action.run();
        } catch (Throwable failure) {
            reportFailure(failure);
        }
    }
}
