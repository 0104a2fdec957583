#include "agent/nova/driver_socket.h"

#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/basic_stream.hpp>

#include "nova/shallow_json.h"

namespace gangway::agent {
namespace {

using Local = asio::local::stream_protocol;
using Answer = std::function<Task<Json>(Json)>;

constexpr size_t kMaxLineBytes = kMiB;
constexpr Duration kTimeout = 30s;  // for a line, each way

Task<> serve_call(Local::socket socket, Answer answer) {
  boost::beast::basic_stream<Local> stream(std::move(socket));
  const auto read_and_answer = [&]() -> Task<Json> {
    std::string line;
    boost::system::error_code failed;
    stream.expires_after(kTimeout);
    co_await asio::async_read_until(stream, asio::dynamic_buffer(line, kMaxLineBytes), '\n',
                                    asio::redirect_error(asio::use_awaitable, failed));
    Json call = nova::parse_shallow(line);
    if (failed || !call.is_object())
      throw Error(Error::kInvalid, "a call is one line with a JSON object, of 1 MiB at most");
    co_return co_await answer(std::move(call));
  };
  Json reply;
  if (const auto error = co_await try_await(read_and_answer(), reply))
    reply = {{"error", error->what()}};
  const std::string line = print_json(reply) + "\n";
  boost::system::error_code ignored;  // the driver repeats a call that got no answer
  stream.expires_after(kTimeout);
  co_await asio::async_write(stream, asio::buffer(line),
                             asio::redirect_error(asio::use_awaitable, ignored));
}

Task<> accept_all(Local::acceptor acceptor, Answer answer) {
  for (;;) {
    boost::system::error_code failed;
    Local::socket socket =
        co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, failed));
    if (failed) {
      co_await sleep(100ms);  // out of descriptors, most likely
    } else {
      spawn("answering Nova's driver", serve_call(std::move(socket), answer));
    }
  }
}

}  // namespace

// Nobody can connect before listen(), so the socket is never open to others.
void serve_driver(const Path& socket, uint32_t user, Answer answer) try {
  ::unlink(socket.c_str());
  Local::acceptor acceptor(loop(), Local());
  acceptor.bind(socket.native());
  // That user may own the directory, and so put a link in the socket's place.
  if (::lchmod(socket.c_str(), 0600) != 0 || ::lchown(socket.c_str(), user, -1) != 0)
    throw system_error("giving " + socket.string() + " to nova.user");
  acceptor.listen();
  spawn("listening for Nova's driver", accept_all(std::move(acceptor), std::move(answer)));
} catch (const boost::system::system_error& error) {
  throw Error(Error::kFailed, "listening on {}: {}", socket.string(), error.code().message());
}

}  // namespace gangway::agent
