#include "net/https.h"

#include "net/resolve.h"

#include <boost/asio/write.hpp>

namespace gangway::net {
namespace {

constexpr Duration kResolveTimeout = 10s;

constexpr std::pair<Error::Kind, http::status> kStatuses[] = {
    {Error::kInvalid, http::status::bad_request},
    {Error::kNotFound, http::status::not_found},
    {Error::kDenied, http::status::forbidden},
    {Error::kConflict, http::status::conflict},
    {Error::kNoRoom, http::status::insufficient_storage},
    {Error::kCorrupt, http::status::bad_gateway},
    {Error::kUnknown, http::status::service_unavailable},
    {Error::kUnknown, http::status::temporary_redirect},
};

}  // namespace

HttpsStream::HttpsStream(asio::ip::tcp::socket socket, Credentials& credentials)
    : tls(std::move(socket), SSL_new(credentials.context())) {}

Task<Identity> HttpsStream::connect(std::string address) {
  buffer.reserve(64 * kKiB);  // Beast reads no more at a time than there is room for
  const auto endpoint = co_await resolve(address, address, kResolveTimeout);
  co_await tls.next_layer().async_connect(endpoint, asio::use_awaitable);
  tls.next_layer().socket().set_option(asio::ip::tcp::no_delay(true));
  co_await tls.async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
  peer = peer_identity(tls.native_handle());
  co_return peer;
}

bool HttpsStream::was_peer_revoked() {
  return SSL_get_verify_result(tls.native_handle()) == X509_V_ERR_CERT_REVOKED;
}

// In one piece, because asio::ssl makes a record and a system call of each buffer.
Task<> HttpsStream::send(std::string_view route, std::string_view host, std::string_view json) {
  const std::string message = fmt::format(
      "{} HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{}",
      route, host, json.size(), json);
  co_await asio::async_write(tls, asio::buffer(message), asio::use_awaitable);
}

http::status status_for(Error::Kind kind) {
  for (const auto& pair : kStatuses) {
    if (pair.first == kind) return pair.second;
  }
  return http::status::internal_server_error;
}

Error::Kind kind_for(http::status status) {
  for (const auto& pair : kStatuses) {
    if (pair.second == status) return pair.first;
  }
  return Error::kFailed;
}

}  // namespace gangway::net
