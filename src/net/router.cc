#include "net/router.h"

namespace gangway::net {

std::string Router::method_of(const google::protobuf::MessageLite& request) {
  const std::string name = request.GetTypeName();
  return name.substr(name.rfind('.') + 1);
}

void Router::add(std::string method, Allow allow, Erased handler) {
  GANGWAY_CHECK(routes_.try_emplace(std::move(method), allow, std::move(handler)).second);
}

Task<std::string> Router::dispatch(const std::string& method, std::string body, Call& call) const {
  const auto route = routes_.find(method);
  if (route == routes_.end()) throw Error(Error::kInvalid, "no such call: {:.40}", method);
  const auto& [allow, handler] = route->second;

  const Identity& caller = call.caller();
  const bool host = caller.role == Identity::Role::kHost;
  const bool allowed = allow == Allow::kHosts     ? host
                       : allow == Allow::kOwnRack ? host && caller.rack == own_rack_
                                                  : caller.role == Identity::Role::kControl;
  if (!allowed) throw Error(Error::kDenied, "{} may not call {}", caller.name, method);
  return handler(std::move(body), call);
}

}  // namespace gangway::net
