#pragma once

#include <absl/container/node_hash_map.h>

#include "net/connection.h"
#include "net/parse.h"

namespace gangway::net {

// One call, as its handler sees it.
struct Call {
  ConnectionPtr connection;
  Buffer payload;
  Buffer reply_payload;  // for the handler to fill

  const Identity& caller() const { return connection->peer(); }
};

// Who may make a call. Handlers check whatever is finer than this.
enum class Allow { kHosts, kOwnRack, kControl };

// The calls that a daemon answers, by the type of their request.
class Router {
 public:
  explicit Router(std::string own_rack) : own_rack_(std::move(own_rack)) {}

  // The handler is a function (const Request&, Call&) -> Task<Reply>. Both references stay valid
  // until it ends. What it throws is thrown to the caller.
  template <typename Request, typename Handler>
  void on(Allow allow, Handler handler) {
    add(method_of(Request::default_instance()), allow,
        [handler = std::move(handler)](std::string body, Call& call) -> Task<std::string> {
          Request request;
          if (!parse_from_peer(body, request)) throw Error(Error::kInvalid, "malformed request");
          co_return (co_await handler(request, call)).SerializeAsString();
        });
  }

  Task<std::string> dispatch(const std::string& method, std::string body, Call& call) const;
  static std::string method_of(const google::protobuf::MessageLite& request);

 private:
  using Erased = std::function<Task<std::string>(std::string, Call&)>;
  void add(std::string method, Allow allow, Erased handler);

  std::string own_rack_;
  absl::node_hash_map<std::string, std::pair<Allow, Erased>> routes_;
};

}  // namespace gangway::net
