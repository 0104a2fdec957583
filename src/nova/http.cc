#include "nova/http.h"

#include <absl/strings/ascii.h>

#include "net/resolve.h"
#include "net/tcp_info.h"

#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/url.hpp>
#if BOOST_VERSION < 108200  // later releases have it in a library
#include <boost/url/src.hpp>
#endif

namespace gangway::nova {
namespace {

namespace http = boost::beast::http;
using asio::use_awaitable;
using Stream = asio::ssl::stream<boost::beast::tcp_stream>;

constexpr Duration kConnectTimeout = 5s;
constexpr Duration kReplyTimeout = 20s;
constexpr size_t kMaxReplyBytes = 64 * kMiB;
constexpr int kPacedWindow = 16 * kKiB;  // those of all open calls fit in a control host's reserve
constexpr size_t kBytesToClose = 2 * net::kIpv6PacketHeaders;  // each way, after the last count

Task<> connect(Stream& stream, const Endpoint& to, bool is_paced) {
  boost::system::error_code is_a_name;
  asio::ip::tcp::endpoint address(asio::ip::make_address(to.host, is_a_name), std::stoi(to.port));
  if (is_a_name) address = co_await net::resolve(to.host + ":" + to.port, to.host, kConnectTimeout);
  stream.next_layer().socket().open(address.protocol());
  if (is_paced)
    stream.next_layer().socket().set_option(asio::socket_base::receive_buffer_size(kPacedWindow));
  stream.next_layer().expires_after(kConnectTimeout);
  co_await stream.next_layer().async_connect(address, use_awaitable);
  stream.next_layer().socket().set_option(asio::ip::tcp::no_delay(true));
  if (!to.has_tls) co_return;
  SSL* tls = stream.native_handle();
  if (SSL_set1_host(tls, to.host.c_str()) != 1 ||
      (is_a_name && SSL_set_tlsext_host_name(tls, to.host.c_str()) != 1)) {
    throw Error(Error::kInvalid, "no certificate can be for that name");
  }
  co_await stream.async_handshake(Stream::client, use_awaitable);
}

Task<HttpClient::Response> exchange(auto& stream, const http::request<http::string_body>& request,
                                    const std::function<Task<>()>& after_part) {
  co_await http::async_write(stream, request, use_awaitable);
  boost::beast::flat_buffer buffer;
  buffer.reserve(64 * kKiB);
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxReplyBytes);
  parser.eager(true);
  while (!parser.is_done()) {
    co_await http::async_read_some(stream, buffer, parser, use_awaitable);
    co_await after_part();
  }
  co_return HttpClient::Response{static_cast<int>(parser.get().result_int()),
                                 std::move(parser.get().body()), parser.get()["X-Subject-Token"]};
}

}  // namespace

Endpoint Endpoint::parse(std::string_view url) {
  using boost::urls::scheme;
  const std::string text(absl::StripAsciiWhitespace({url.data(), url.size()}));
  const auto parsed = boost::urls::parse_absolute_uri(text);
  if (!parsed || (parsed->scheme_id() != scheme::https && parsed->scheme_id() != scheme::http) ||
      parsed->encoded_host().empty() || parsed->has_userinfo() || parsed->has_query() ||
      (parsed->has_port() && parsed->port_number() == 0)) {
    throw Error(Error::kInvalid, "is not a URL such as https://keystone.example.org:5000/v3");
  }
  const bool has_tls = parsed->scheme_id() == scheme::https;
  Endpoint endpoint{has_tls, parsed->host_address(), has_tls ? "443" : "80",
                    std::string(parsed->encoded_host_and_port()),
                    std::string(parsed->encoded_path())};
  if (parsed->has_port()) endpoint.port = parsed->port();
  while (endpoint.path.ends_with('/')) endpoint.path.pop_back();
  return endpoint;
}

HttpClient::AwaitRoom HttpClient::await_room_;
HttpClient::Traffic HttpClient::traffic_;

HttpClient::HttpClient(const Path& ca_file) try {
  tls_.set_verify_mode(asio::ssl::verify_peer);
  SSL_CTX_set_min_proto_version(tls_.native_handle(), TLS1_2_VERSION);
  ca_file.empty() ? tls_.set_default_verify_paths() : tls_.load_verify_file(ca_file);
} catch (const boost::system::system_error&) {
  throw Error(Error::kInvalid, "{} cannot be read as certificates in PEM", ca_file.string());
}

Task<HttpClient::Response> HttpClient::send(Endpoint to, Request request) {
  Stream stream(loop(), tls_);
  auto& socket = stream.next_layer().socket();
  const AwaitRoom await_room = await_room_;
  uint64_t paced = 0;
  const auto count_traffic = [&] {
    if (!socket.is_open()) return;  // after a timeout
    const net::TcpInfo kernel = net::tcp_info_of(socket.native_handle());
    traffic_.sent += kernel.wire_bytes + kBytesToClose;
    traffic_.received += kernel.wire_bytes_received - paced + kBytesToClose;
  };
  if (const auto error = co_await try_await(connect(stream, to, await_room != nullptr))) {
    count_traffic();
    const auto verdict = SSL_get_verify_result(stream.native_handle());
    if (verdict == X509_V_OK)
      throw Error(Error::kFailed, "connecting to {}: {}", to.authority, error->what());
    throw Error(Error::kFailed, "the certificate of {} is refused: {}; check nova.ca_file",
                to.authority, X509_verify_cert_error_string(verdict));
  }
  http::request<http::string_body> message(http::string_to_verb(request.method),
                                           to.path + request.path, 11, std::move(request.json));
  message.set(http::field::host, to.authority);
  message.set(http::field::user_agent, "gangwayd/" GANGWAY_VERSION);
  message.set(http::field::accept, "application/json");
  if (!message.body().empty()) message.set(http::field::content_type, "application/json");
  for (const auto& [name, value] : request.headers) message.set(name, value);
  message.keep_alive(false);
  message.prepare_payload();
  Time deadline = now() + kReplyTimeout;
  stream.next_layer().expires_after(kReplyTimeout);
  const std::function pace = [&]() -> Task<> {
    if (!await_room) co_return;
    const uint64_t received = net::tcp_info_of(socket.native_handle()).wire_bytes_received;
    const Duration left = deadline - now();  // the wait is not the server's fault
    if (received > paced) co_await await_room(received - std::exchange(paced, received));
    deadline = now() + left;
    stream.next_layer().expires_after(left);
  };
  Response response;
  const auto error =
      co_await try_await(to.has_tls ? nova::exchange(stream, message, pace)
                                    : nova::exchange(stream.next_layer(), message, pace),
                         response);
  count_traffic();
  if (error) throw Error(Error::kUnknown, "{} has not answered: {}", to.authority, error->what());
  co_return response;
}

}  // namespace gangway::nova
