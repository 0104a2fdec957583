#include "api/console.h"

#include "proto/rack.pb.h"

namespace gangway::api {

Task<Console> read_console(net::Network& network, ConsoleSource source, ReadConsole request) {
  Console console;
  if (source.path().empty()) co_return console;
  proto::ReadConsole question;
  question.set_path(source.path());
  question.set_offset(request.offset());
  question.set_tail(request.tail());
  question.set_wait_ms(request.wait_ms());

  // Its own connection, since the host paces it under the rack's cap.
  const net::ConnectionPtr host = co_await network.dial(source.host(), source.address());
  const auto ask = [&]() -> Task<> {
    const auto reply = co_await host->call<proto::ConsoleOutput>(question);
    console.set_output(reply.output());
    console.set_next_offset(reply.next_offset());
  };
  const auto error = co_await try_await(ask());
  host->close("the console has been read");
  if (error) throw Error(*error);
  console.set_logged(true);
  co_return console;
}

}  // namespace gangway::api
