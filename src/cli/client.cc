#include "cli/client.h"

#include "base/json.h"
#include "cli/text.h"
#include "net/config.h"
#include "net/https.h"

#include <netinet/tcp.h>
#include <unistd.h>
#include <boost/asio/redirect_error.hpp>
#include <boost/beast/http.hpp>

namespace gangway::cli {
namespace {

namespace http = net::http;
using asio::use_awaitable;

constexpr Duration kQuietDelay = 3s;  // an election takes less, and is not worth a message
constexpr Duration kLongReply = 1min;
constexpr Duration kKeepAlive = 3s;
constexpr Duration kDeadAfter = 20s;
constexpr Duration kStoppedAfter = 10s;  // by then another host is the coordinator

// Why one control host gave no answer.
struct Miss {
  std::string reason;
  bool over_certificates = false;  // which waiting will not repair
};

Miss miss_for(const boost::system::error_code& code) {
  if (code.category() != asio::error::get_ssl_category()) return {code.message()};
  return {fmt::format("TLS failed: {}; check the [tls] files", code.message()), true};
}

// A host that loses power does not hang up, and some replies may rightly take many minutes. So its
// kernel is asked whether the connection still exists.
void notice_a_dead_host(int socket) {
  const auto set = [socket](int level, int option, int value) {
    setsockopt(socket, level, option, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAlive / 1s);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAlive / 1s);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kDeadAfter / 1ms);
}

// The kernel also answers for a daemon that is stopped. Only the daemon can make a handshake.
Task<bool> is_stopped(net::Credentials& credentials, std::string address) {
  net::HttpsStream probe(asio::ip::tcp::socket(loop()), credentials);
  const Time deadline = now() + kStoppedAfter;
  probe.allow(kStoppedAfter);
  const auto error = co_await try_await(probe.connect(std::move(address)));
  co_return error.has_value() && now() >= deadline;
}

}  // namespace

struct Client::Exchange {
  std::string route;
  std::string request;
  Waits waits;
  const File* file = nullptr;  // takes a successful reply, in place of `reply`

  http::status status = http::status::unknown;
  std::string reply;
  uint64_t length = 0;

  Error error() const {
    const Json body = Json::parse(reply, nullptr, false);
    return {net::kind_for(status), "{}", body.is_object() ? body.value("error", reply) : reply};
  }
};

Client::Client(const Path& config, Duration give_up_after)
    : on_delay([](const std::string& text) { fmt::print(stderr, "gangway: {}\n", text); }),
      give_up_after_(give_up_after) {
  const ConfigTable table = ConfigTable::load(config);
  table.allow_only({"api", "tls"});
  addresses_ = net::read_addresses(table, "api");
  credentials_.emplace(net::read_tls_files(table.table("tls")));
}

Client::~Client() = default;

void Client::call(const std::string& route, const google::protobuf::Message& request,
                  google::protobuf::Message& reply, Waits waits) {
  Exchange exchange{route, route.starts_with("GET") ? "" : print_json(to_json(request)), waits};
  run([&] { return persist(exchange); });
  parse_json(exchange.reply, reply, UnknownFields::kIgnore);
}

uint64_t Client::download(const std::string& route, const File& file) {
  Exchange exchange{.route = route, .waits = {.reply = 2min}, .file = &file};
  run([&] { return persist(exchange); });
  // A try that broke off may have written more, of an older image.
  if (::ftruncate(file.descriptor(), static_cast<off_t>(exchange.length)) != 0)
    throw Error(Error::kFailed, "writing the reply: {}", std::generic_category().message(errno));
  return exchange.length;
}

Task<> Client::persist(Exchange& exchange) {
  Time start = now();
  bool was_answered = false;
  std::vector<Miss> misses(addresses_.size());
  bool told = false;
  bool timed_out = false;
  for (size_t tries = 1;; ++tries) {
    Miss& miss = misses[current_];
    bool is_connected = false;
    try {
      if (!stream_) co_await connect(tries <= addresses_.size() ? 1s : 4s);
      is_connected = true;
      const auto give_up_if_stopped = [&, first = now() + kDeadAfter]() -> Task<Duration> {
        // A download may fill the uplink, and times out by itself.
        if (now() >= first && exchange.file == nullptr &&
            co_await is_stopped(*credentials_, addresses_[current_]))
          stream_->tls.next_layer().close();
        co_return kDeadAfter;
      };
      boost::system::error_code broken;  // with_periodic() would make an Error of it
      const auto try_to_ask = [&]() -> Task<> {
        try {
          co_await ask(exchange);
        } catch (const boost::system::system_error& error) {
          broken = error.code();
        }
      };
      co_await with_periodic(try_to_ask(), give_up_if_stopped);
      if (broken) throw boost::system::system_error(broken);
      if (exchange.status == http::status::ok) co_return;
      if (exchange.error().kind() != Error::kUnknown) throw exchange.error();
      miss = {exchange.error().what()};
    } catch (const boost::system::system_error& error) {
      miss = miss_for(error.code());
      timed_out |= error.code() == boost::beast::error::timeout && is_connected;
    } catch (const Error& error) {
      if (is_connected || error.kind() != Error::kUnknown) throw;
      miss = {error.what()};  // its name could not be looked up
    }
    // A long reply that broke off was no wait for an answer. Only once, since it may always do so.
    if (exchange.status == http::status::ok && !std::exchange(was_answered, true)) start = now();
    stream_.reset();
    current_ = (current_ + 1) % addresses_.size();
    if (tries % addresses_.size() != 0) continue;

    // The coordinator may be well, and waiting for silent hosts.
    if (std::exchange(timed_out, false) && exchange.waits.reply < kLongReply) {
      exchange.waits.reply *= 2;
    }
    std::vector<std::string> reasons(misses.size());
    for (size_t i = 0; i < misses.size(); ++i) reasons[i] = addresses_[i] + ": " + misses[i].reason;
    const std::string summary = joined(reasons, "; ");
    if (std::ranges::all_of(misses, &Miss::over_certificates)) {
      throw Error(Error::kDenied, "{}", summary);
    }
    if (now() - start > give_up_after_ && !exchange.waits.for_ever) {
      throw Error(Error::kUnknown, "no coordinator answered within {} ({}). It is safe to repeat",
                  format_duration(give_up_after_), summary);
    }
    if (now() - start > kQuietDelay && !std::exchange(told, true)) {
      on_delay("waiting for a coordinator (" + summary + ")");
    }
    co_await sleep(100ms);
  }
}

Task<> Client::connect(Duration timeout) {
  const std::string& address = addresses_[current_];
  stream_ = std::make_unique<net::HttpsStream>(asio::ip::tcp::socket(loop()), *credentials_);
  stream_->allow(timeout);
  const net::Identity peer = co_await stream_->connect(address);
  if (peer.role != net::Identity::Role::kControl) {
    throw Error(Error::kDenied, "{} is {}, which is not a control host", address, peer.name);
  }
  notice_a_dead_host(stream_->tls.next_layer().socket().native_handle());
}

Task<> Client::ask(Exchange& exchange) {
  stream_->allow(exchange.waits.reply);
  co_await stream_->send(exchange.route, addresses_[current_], exchange.request);

  http::response_parser<http::buffer_body> parser;
  parser.body_limit(std::numeric_limits<uint64_t>::max());
  const Buffer piece(256 * kKiB);
  co_await http::async_read_header(stream_->tls, stream_->buffer, parser, use_awaitable);
  exchange.status = parser.get().result();
  exchange.reply.clear();
  for (exchange.length = 0; !parser.is_done();) {
    parser.get().body().data = piece.data();
    parser.get().body().size = piece.size();
    boost::system::error_code failed;
    stream_->allow(exchange.waits.reply);
    co_await http::async_read(stream_->tls, stream_->buffer, parser,
                              asio::redirect_error(use_awaitable, failed));
    if (failed && failed != http::error::need_buffer) throw boost::system::system_error(failed);
    const Bytes bytes = piece.span().first(piece.size() - parser.get().body().size);
    if (exchange.file != nullptr && exchange.status == http::status::ok) {
      exchange.file->write_at(exchange.length, bytes);
    } else {
      exchange.reply += as_text(bytes);
    }
    exchange.length += bytes.size();
  }
  if (!parser.keep_alive()) stream_.reset();
}

}  // namespace gangway::cli
