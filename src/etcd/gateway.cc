#include "etcd/gateway.h"

#include <absl/strings/numbers.h>
#include <poll.h>

#include <boost/beast/http.hpp>

#include "etcd/catch_up.h"
#include "net/https.h"
#include "net/trust.h"

namespace gangway::etcd {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr uint64_t kMaxReply = 256 * kMiB;
constexpr Duration kMaxIdleTime = 1min;
constexpr size_t kSpareLinks = 2;  // however long they are idle

Error::Kind kind_of(int grpc_code) {
  constexpr int kInvalidArgument = 3;
  constexpr int kOutOfRange = 11;
  if (grpc_code == kInvalidArgument) return Error::kInvalid;
  return grpc_code == kOutOfRange ? Error::kNotFound : Error::kUnknown;
}

// A member says nothing between calls, unless it is hanging up.
bool has_hung_up(net::HttpsStream& link) {
  pollfd socket{.fd = link.tls.next_layer().socket().native_handle(), .events = POLLIN};
  return poll(&socket, 1, 0) != 0;
}

void shrink_buffer(net::HttpsStream& link) {
  link.tls.next_layer().socket().set_option(
      asio::socket_base::receive_buffer_size(2 * WindowLimiter::kSocketBuffer));
}

Task<> read_piece(net::HttpsStream& link, http::response_parser<http::string_body>& parser,
                  const Gateway::Pace& pace) {
  const size_t bytes =
      co_await http::async_read_some(link.tls, link.buffer, parser, asio::use_awaitable);
  if (pace) co_await pace(bytes);
}

}  // namespace

Gateway::Gateway(net::Credentials& credentials, std::string name, std::string address)
    : credentials_(credentials), name_(std::move(name)), address_(std::move(address)) {}

Gateway::~Gateway() = default;

Error Gateway::failure(const std::exception& cause) const {
  const auto* system = dynamic_cast<const boost::system::system_error*>(&cause);
  return {Error::kUnknown, "asking the store's member {} at {}: {}", name_, address_,
          system != nullptr ? system->code().message() : cause.what()};
}

Task<std::unique_ptr<Gateway::Link>> Gateway::connect(Time deadline) {
  auto link = std::make_unique<Link>(asio::ip::tcp::socket(loop()), credentials_);
  link->allow(deadline - now());
  const auto error = co_await try_await(link->connect(address_));
  is_revoked_ = link->was_peer_revoked();
  last_peer_ = link->peer;
  if (is_revoked_) throw Error(Error::kDenied, "its certificate is revoked");
  if (error) throw Error(*error);
  const net::Identity& peer = link->peer;
  if (peer.role != net::Identity::Role::kControl) {
    throw Error(Error::kDenied, "its certificate is that of {}, not a control host", peer.name);
  }
  co_return link;
}

Task<Json> Gateway::call(std::string path, std::string request, Time deadline, Pace pace) {
  const Semaphore::Permit permit = co_await links_.acquire();
  if (now() >= deadline) throw Error(Error::kUnknown, "the store's member {} is too busy", name_);
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxReply);
  try {
    const auto is_dead = [&](Link& old) {
      return has_hung_up(old) || net::refusal_of(credentials_, old.peer);
    };
    while (!idle_.empty() && is_dead(*idle_.back().link)) idle_.pop_back();
    std::unique_ptr<Link> link;
    if (idle_.empty()) {
      link = co_await connect(deadline);
    } else {
      link = std::move(idle_.back().link);
      idle_.pop_back();
    }
    link->allow(deadline - now());
    if (pace) shrink_buffer(*link);
    co_await link->send((request.empty() ? "GET " : "POST ") + path, address_, request);
    parser.eager(true);
    while (!parser.is_done()) co_await read_piece(*link, parser, pace);
    if (parser.keep_alive()) idle_.push_back({std::move(link), now()});
  } catch (const std::exception& cause) {
    idle_.clear();  // they have most likely gone the same way
    throw failure(cause);
  }

  const std::string& body = parser.get().body();
  Json reply = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (parser.get().result() == http::status::ok && !reply.is_discarded()) co_return reply;
  if (!reply.is_object()) reply = Json::object();
  throw Error(kind_of(reply.value("code", 0)), "the store's member {} says: {:.300}", name_,
              reply.value("message", body));
}

void Gateway::close_idle() {
  while (idle_.size() > kSpareLinks && now() > idle_.front().since + kMaxIdleTime) {
    idle_.erase(idle_.begin());
  }
}

Task<> Gateway::stream(std::string path, std::string request, Duration silence,
                       std::function<void(const Json&)> line, Pace pace) {
  std::string text;
  auto gather = [&](uint64_t, beast::string_view chunk, beast::error_code&) {
    text.append(chunk.data(), chunk.size());
    return chunk.size();
  };
  http::response_parser<http::string_body> parser;
  parser.body_limit(std::numeric_limits<uint64_t>::max());
  parser.on_chunk_body(gather);
  try {
    const std::unique_ptr<Link> link = co_await connect(now() + silence);
    if (pace) shrink_buffer(*link);
    co_await link->send((request.empty() ? "GET " : "POST ") + path, address_, request);
    while (!parser.is_done() && text.size() < kMaxReply) {
      size_t searched = text.size();
      link->allow(silence);
      co_await read_piece(*link, parser, pace);
      if (const auto refusal = net::refusal_of(credentials_, link->peer)) throw Error(*refusal);
      for (size_t end = 0; (end = text.find('\n', searched)) != std::string::npos; searched = 0) {
        line(Json::parse(std::string_view(text).substr(0, end)));
        text.erase(0, end + 1);
      }
    }
    throw Error(Error::kUnknown, "its stream has ended");
  } catch (const std::exception& cause) {
    const auto* ours = dynamic_cast<const Error*>(&cause);
    if (ours != nullptr && ours->kind() == Error::kNotFound) throw;
    throw failure(cause);
  }
}

uint64_t number_in(const Json& object, const char* field) {
  const auto found = object.find(field);
  if (found == object.end()) return 0;
  if (found->is_number()) return found->get<uint64_t>();
  uint64_t number = 0;
  if (!found->is_string() || !absl::SimpleAtoi(found->get_ref<const std::string&>(), &number)) {
    throw Error(Error::kUnknown, "the store sent a {} that is not a number", field);
  }
  return number;
}

}  // namespace gangway::etcd
