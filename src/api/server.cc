#include "api/server.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/json.h"
#include "net/https.h"
#include "net/network.h"
#include "net/trust.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http.hpp>

namespace gangway::api {
namespace {

namespace http = net::http;
using asio::use_awaitable;
using asio::ip::tcp;
using Role = net::Identity::Role;
using Message = http::request<http::string_body>;

constexpr Duration kHandshakeTime = 10s;
constexpr Duration kIdleTime = 60s;         // to send a request, or to take a piece of a reply
constexpr size_t kPacedBytes = 128 * kKiB;  // a longer reply goes in parts of this size

// A browser sends its certificate for a request from any site. But it names that site in Origin,
// and sends JSON for it only with a CORS permission, which we never give.
void check_origin(const Message& message) {
  const std::string_view origin = message[http::field::origin];
  if (!origin.empty() && !origin.ends_with("://" + std::string(message[http::field::host]))) {
    throw Error(Error::kDenied, "requests from other sites' pages are refused");
  }
  if (message.method() != http::verb::get &&
      !message[http::field::content_type].starts_with("application/json")) {
    throw Error(Error::kInvalid, "a change needs the header Content-Type: application/json");
  }
}

void check_role(const Message& message, const net::Identity& caller) {
  if (caller.role == Role::kAdmin) return;
  if (caller.role != Role::kViewer) {
    throw Error(Error::kDenied, "{} has a {} certificate; this is for administrators and viewers",
                caller.name, net::name_of(caller.role));
  }
  if (message.method() != http::verb::get) {
    throw Error(Error::kDenied, "{} is a viewer; this needs an administrator's certificate",
                caller.name);
  }
}

Task<> send(net::HttpsStream& stream, http::status status, Response response, bool keep_alive,
            const Server::Pace& before_part) {
  if (response.body.size() > kPacedBytes) {
    response.length = response.body.size();
    const Buffer all = Buffer::copy_of(as_bytes(std::exchange(response.body, "")));
    response.next_piece = [all]() -> Task<Buffer> { co_return all; };
  }
  http::response<http::string_body> message(status, 11, std::move(response.body));
  message.keep_alive(keep_alive);
  message.content_length(response.next_piece ? response.length : message.body().size());
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  if (!response.redirect.empty()) message.set(http::field::location, response.redirect);
  stream.allow(kIdleTime);
  co_await http::async_write(stream.tls, message, use_awaitable);

  for (uint64_t sent = 0; sent < response.length;) {
    const Buffer piece = co_await response.next_piece();
    for (size_t at = 0; at < piece.size(); at += kPacedBytes) {
      const size_t size = std::min(kPacedBytes, piece.size() - at);
      co_await before_part(size);
      stream.allow(kIdleTime);
      sent += co_await asio::async_write(stream.tls, asio::buffer(piece.data() + at, size),
                                         use_awaitable);
    }
  }
}

Task<> handshake(net::HttpsStream& stream) {
  stream.allow(kHandshakeTime);
  co_await stream.tls.async_handshake(asio::ssl::stream_base::server, use_awaitable);
}

Response response_to(const Error& error) {
  return {"application/json", print_json({{"error", error.what()}}) + "\n"};
}

}  // namespace

void Server::listen(const std::string& address) {
  std::shared_ptr<tcp::acceptor> acceptor;
  try {
    acceptor = std::make_shared<tcp::acceptor>(loop(), net::parse_address(address));
  } catch (const boost::system::system_error& error) {
    throw Error(Error::kFailed, "listening on {}: {}", address, error.code().message());
  }
  spawn("serving HTTPS", [this, acceptor]() -> Task<> {
    for (;;) {
      boost::system::error_code failed;
      tcp::socket socket =
          co_await acceptor->async_accept(asio::redirect_error(use_awaitable, failed));
      if (failed) {
        co_await sleep(100ms);  // out of descriptors, most likely
        continue;
      }
      std::ignore = socket.set_option(tcp::no_delay(true), failed);
      // Or what was granted while a client did not read would later cross all at once.
      const int unsent = kPacedBytes;
      setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent, sizeof unsent);
      spawn("an HTTPS connection",
            serve_connection(std::make_shared<net::HttpsStream>(std::move(socket), credentials_)));
    }
  });
}

Task<> Server::serve_connection(std::shared_ptr<net::HttpsStream> stream) {
  const Time accepted = now();
  boost::system::error_code gone;
  auto& plain = stream->tls.next_layer();
  const std::string from = plain.socket().remote_endpoint(gone).address().to_string();
  const std::function<void()> close = [&] { plain.close(); };
  if (const auto failure = co_await handshakes_.run(from, handshake(*stream), close)) {
    spdlog::debug("refused an HTTPS connection: {}", failure->what());
    co_return;
  }
  const net::Identity caller = net::peer_identity(stream->tls.native_handle());
  const size_t brief = caller.role == Role::kAdmin ? kMaxBriefConnectionsEach : 0;
  if (const size_t open = ++connections_[caller.name]; open <= kMaxConnectionsEach + brief) {
    const auto ending =
        co_await try_await(answer_all(*stream, caller, accepted, open > kMaxConnectionsEach));
    if (ending) spdlog::debug("{}'s HTTPS connection ended: {}", caller.name, ending->what());
  }
  if (--connections_[caller.name] == 0) connections_.erase(caller.name);
}

Task<> Server::answer_all(net::HttpsStream& stream, const net::Identity& caller, Time accepted,
                          bool is_brief) {
  const auto check_certificate = [&] {
    if (const auto refusal = net::refusal_of(credentials_, caller)) throw Error(*refusal);
  };
  const Pace before_part = [&](uint64_t bytes) -> Task<> {
    if (pace_) co_await pace_(bytes);
    check_certificate();  // an export can last for days
  };
  Time sent_after = accepted;
  for (bool keep_alive = true; keep_alive;) {
    http::request_parser<http::string_body> parser;
    parser.body_limit(caller.role == Role::kAdmin ? kMaxBodyBytes : 64 * kKiB);
    boost::system::error_code failed;
    stream.allow(kIdleTime);
    co_await http::async_read(stream.tls, stream.buffer, parser,
                              asio::redirect_error(use_awaitable, failed));
    if (failed) {
      const Error error(Error::kInvalid, "reading the request: {}", failed.message());
      if (parser.got_some()) {
        co_await send(stream, http::status::bad_request, response_to(error), false, pace_);
      }
      co_return;
    }

    Message& message = parser.get();
    Response response;
    const auto handle = [&]() -> Task<> {
      check_certificate();
      check_role(message, caller);
      check_origin(message);
      const auto has_client_left = [&] {
        pollfd socket{stream.tls.next_layer().socket().native_handle(), POLLRDHUP, 0};
        return ::poll(&socket, 1, 0) > 0;
      };
      const Request request{caller,           message.method_string(),
                            message.target(), std::move(message.body()),
                            sent_after,       has_client_left};
      response = co_await handler_(request);
    };
    http::status status = http::status::ok;
    if (const auto error = co_await try_await(handle())) {
      status = net::status_for(error->kind());
      response = response_to(*error);
    } else if (!response.redirect.empty()) {
      status = http::status::temporary_redirect;
    }
    sent_after = now();
    keep_alive = !is_brief && message.keep_alive() && status != http::status::forbidden;
    co_await send(stream, status, std::move(response), keep_alive, before_part);
  }
}

}  // namespace gangway::api
