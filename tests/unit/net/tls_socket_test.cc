#include "net/tls_socket.h"

#include <openssl/ssl.h>

#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>

#include "support/loopback.h"

namespace gangway::net {
namespace {

TEST(TlsSocket, RenewsItsKeyInALongStream) {
  Loopback loopback;
  Credentials& credentials =
      loopback.credentials({.name = "a", .role = Identity::Role::kHost, .rack = "r01"});
  asio::local::stream_protocol::socket one(loop()), other(loop());
  asio::local::connect_pair(one, other);
  const auto secure = [&](auto& end, TlsSocket::Side side) {
    return std::make_shared<TlsSocket>(
        asio::ip::tcp::socket(loop(), asio::ip::tcp::v4(), end.release()), credentials.context(),
        side);
  };
  const auto sender = secure(one, TlsSocket::Side::kClient);
  const auto receiver = secure(other, TlsSocket::Side::kServer);
  for (int done = 0; done < 2;) {
    done = 0;
    for (const auto& end : {sender, receiver}) {
      done += end->try_handshake() ? 1 : 0;
      end->flush();
    }
  }
  static int new_keys;
  new_keys = 0;
  SSL_set_msg_callback(const_cast<SSL*>(receiver->session()),
                       [](int, int, int type, const void* message, size_t, SSL*, void*) {
                         new_keys += type == SSL3_RT_HANDSHAKE &&
                                     *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE;
                       });

  std::vector<uint8_t> sent(kMiB), received(kMiB);
  for (int block = 0; block < 260; ++block) {
    std::ranges::fill(sent, block);
    sender->write(sent);
    for (size_t at = 0; at < received.size();) {
      sender->flush();
      at += receiver->read_some(MutableBytes(received).subspan(at));
    }
    ASSERT_TRUE(sent == received) << block;
  }
  EXPECT_GE(new_keys, 1);
}

}  // namespace
}  // namespace gangway::net
