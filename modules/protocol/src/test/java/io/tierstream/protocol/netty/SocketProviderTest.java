package io.tierstream.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import java.util.List;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;

class SocketProviderTest {
    @Test
    void setsTheKeepAliveTimesOfAnEpollSocket() {
        assumeTrue(Epoll.isAvailable());
        checkKeepAliveOptions(
                SocketProvider.EPOLL,
                List.of(
                        EpollChannelOption.TCP_KEEPIDLE,
                        EpollChannelOption.TCP_KEEPINTVL,
                        EpollChannelOption.TCP_KEEPCNT));
    }

    @Test
    void setsTheKeepAliveTimesOfAnNioSocket() {
        checkKeepAliveOptions(
                SocketProvider.NIO,
                List.of(
                        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT)));
    }

    private static void checkKeepAliveOptions(SocketProvider provider, List<ChannelOption<Integer>> options) {
        Channel socket = provider.createChannel();
        try {
            provider.enableFrequentKeepAlives(socket);

            assertThat(options.stream().map(socket.config()::getOption)).containsExactly(2, 2, 4);
        } finally {
            socket.unsafe().closeForcibly();
        }
    }
}
