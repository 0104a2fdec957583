#include "agent/nova/driver_socket.h"

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "support/scratch.h"
#include "support/waiting.h"

namespace gangway::agent {
namespace {

Task<std::string> call(Path path, std::string line) {
  asio::local::stream_protocol::socket socket(loop());
  co_await socket.async_connect(path.native(), asio::use_awaitable);
  co_await asio::async_write(socket, asio::buffer(line), asio::use_awaitable);
  std::string reply;
  co_await asio::async_read_until(socket, asio::dynamic_buffer(reply), '\n', asio::use_awaitable);
  co_return reply;
}

TEST(DriverSocket, IsItsUsersAloneAndAnswersBadInputWithAnError) {
  using std::filesystem::perms;
  const Scratch scratch;
  const Path socket = scratch.write("socket", "an earlier daemon's");
  serve_driver(socket, getuid(), [](Json asked) -> Task<Json> { co_return asked.at("echo"); });
  EXPECT_EQ(status(socket).permissions(), perms::owner_read | perms::owner_write);
  const std::string deep = std::string(200'000, '[') + std::string(200'000, ']');
  for (const std::string& bad :
       std::vector<std::string>{"\n", "[]\n", "{}\n", "{\"\xff\": 1}\n", std::string(kMiB, ' '),
                                R"({"echo": )" + deep + ", \"more\": 1}\n"}) {
    EXPECT_THAT(result_of(call(socket, bad)), testing::StartsWith(R"({"error":)"));
  }
  EXPECT_EQ(result_of(call(socket, "{\"echo\": [1]}\r\n")), "[1]\n");
}

}  // namespace
}  // namespace gangway::agent
