#include "api/server.h"

#include "net/https.h"
#include "support/loopback.h"

#include <boost/beast/http.hpp>

namespace gangway::api {
namespace {

using asio::ip::tcp;
using Role = net::Identity::Role;

TEST(Server, SilentConnectionsEndNoHandshakeFromAnotherAddress) {
  Loopback loopback;
  const std::string address = loopback.next_address();
  const tcp::endpoint port = net::parse_address(address);
  forever<Server>(loopback.credentials({"control", Role::kControl}),
                  [](const Request&) -> Task<Response> { co_return Response{"text/plain", "hi"}; })
      .listen(address);
  net::HttpsStream admin(tcp::socket(loop()), loopback.credentials({"admin", Role::kAdmin}));

  run([&]() -> Task<> {
    co_await admin.tls.next_layer().async_connect(port, asio::use_awaitable);
    std::vector<tcp::socket> silent;
    silent.reserve(200);
    while (silent.size() < 200) {
      silent.emplace_back(loop(), tcp::endpoint(asio::ip::make_address("127.254.254.254"), 0));
      co_await silent.back().async_connect(port, asio::use_awaitable);
    }
    char byte = 0;
    EXPECT_TRUE(co_await try_await(
        silent.front().async_read_some(asio::buffer(&byte, 1), asio::use_awaitable)));

    co_await admin.tls.async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
    co_await admin.send("GET /", address, "");
    net::http::response<net::http::string_body> reply;
    co_await net::http::async_read(admin.tls, admin.buffer, reply, asio::use_awaitable);
    EXPECT_EQ(reply.body(), "hi");
  });
}

}  // namespace
}  // namespace gangway::api
