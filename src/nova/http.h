#pragma once

#include <map>

#include "base/async.h"
#include "base/file.h"

#include <boost/asio/ssl/context.hpp>

namespace gangway::nova {

// The URL of a service.
struct Endpoint {
  static Endpoint parse(std::string_view url);  // throws Error::kInvalid

  bool has_tls = true;
  std::string host, port;
  std::string authority;  // those two, as the URL has them
  std::string path;       // without a final slash
};

// An HTTP client for servers outside Gangway. A server's certificate must be for its URL's host.
// It follows no redirect, so a password goes nowhere else. Loop only.
class HttpClient {
 public:
  explicit HttpClient(const Path& ca_file);  // empty for the system's authorities

  struct Request {
    std::string method, path;
    std::map<std::string, std::string> headers;
    std::string json;
  };
  struct Response {
    int status = 0;
    std::string body;
    std::string token;  // Keystone's header X-Subject-Token
  };
  // Throws Error::kFailed if the request was not sent, and Error::kUnknown if it may have been.
  Task<Response> send(Endpoint to, Request request);

  // While this is set, all clients read replies in small parts, and await it for each part's bytes
  // on the wire. TCP's window keeps the server from sending more than a part ahead.
  using AwaitRoom = std::function<Task<>(uint64_t bytes)>;
  static void pace_replies(AwaitRoom await_room) { await_room_ = std::move(await_room); }

  // What else their calls have put on the wire since this was last asked, with packets' headers.
  struct Traffic {
    uint64_t sent = 0, received = 0;
  };
  static Traffic take_traffic() { return std::exchange(traffic_, {}); }

 private:
  static AwaitRoom await_room_;
  static Traffic traffic_;
  asio::ssl::context tls_{asio::ssl::context::tls_client};
};

}  // namespace gangway::nova
