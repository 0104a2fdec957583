#pragma once

#include <google/protobuf/message.h>

#include "api/server.h"
#include "base/json.h"
#include "base/pool.h"

namespace gangway::api {

// Finds the handler for a request, and turns the request into the message that it takes.
class Routes {
 public:
  // A pattern is such as "GET /v1/drains/{id}".
  void add(std::string pattern, Server::Handler handler);
  void add(std::string pattern, Response always);

  // The handler is a function (In, const Request&) -> Task<Out>. The fields of `In` come from the
  // body, the query and the pattern's placeholders; `Out` is sent as JSON.
  template <typename In, typename Out, typename Handler>
  void add(std::string pattern, Handler handler) {
    add(pattern, [pattern, handler](const Request& request) -> Task<Response> {
      In in;
      co_await fill(in, pattern, request);
      const Out out = co_await handler(std::move(in), request);
      // A fleet's list would hold up the loop for long enough to end the coordinator's term.
      const auto print = [&] { return print_message(out) + "\n"; };
      co_return Response{"application/json", co_await blocking().run(print)};
    });
  }

  Task<Response> answer(const Request& request) const;  // throws Error::kNotFound if none matches

  // A handler works through a request's lists on the loop, which must also renew the coordinator's
  // term. This many entries take it about a tenth of a second.
  static constexpr size_t kMaxListEntries = 50'000;  // of all its lists together

  // Throws Error::kInvalid.
  static Task<> fill(google::protobuf::Message& message, std::string_view pattern,
                     const Request& request);

 private:
  std::vector<std::pair<std::string, Server::Handler>> routes_;
};

}  // namespace gangway::api
