#pragma once

#include <map>

#include "base/async.h"
#include "base/bytes.h"
#include "net/handshakes.h"
#include "net/identity.h"

namespace gangway::net {
struct HttpsStream;
}

namespace gangway::api {

struct Request {
  net::Identity caller;  // an administrator, or a viewer if the method is GET
  std::string method;
  std::string target;  // the path and the query, as sent
  std::string body;
  Time sent_after = now();  // its connection was accepted, or the reply before it was ready
  std::function<bool()> has_client_left = [] { return false; };

  std::string_view path() const { return std::string_view(target).substr(0, target.find('?')); }
};

struct Response {
  std::string content_type;
  std::string body;
  std::string redirect;  // if set, a URL to be asked instead
  // A long body comes in pieces instead. If `next_piece` throws, the connection is cut.
  uint64_t length = 0;
  std::function<Task<Buffer>()> next_piece;
};

// The HTTPS server for administrators, viewers and their browsers. It refuses all other callers,
// allows viewers only GET, and refuses cross-site requests. An Error from the handler becomes a
// status and {"error": TEXT}. It lives as long as the loop runs. Loop only.
class Server {
 public:
  using Handler = std::function<Task<Response>(const Request&)>;

  static constexpr size_t kMaxBodyBytes = 4 * kMiB;
  static constexpr size_t kMaxConnectionsEach = 32;
  // An administrator gets so many more for one request each, so that those who watch do not lock it
  // out.
  static constexpr size_t kMaxBriefConnectionsEach = 32;

  // Awaited before each part of a long reply, with its bytes.
  using Pace = std::function<Task<>(uint64_t)>;

  Server(net::Credentials& credentials, Handler handler, Pace pace = nullptr)
      : credentials_(credentials), handler_(std::move(handler)), pace_(std::move(pace)) {}

  void listen(const std::string& address);

 private:
  Task<> serve_connection(std::shared_ptr<net::HttpsStream> stream);
  Task<> answer_all(net::HttpsStream& stream, const net::Identity& caller, Time accepted,
                    bool is_brief);

  net::Credentials& credentials_;
  const Handler handler_;
  const Pace pace_;
  net::Handshakes handshakes_;
  std::map<std::string, size_t> connections_;  // by the caller's name
};

}  // namespace gangway::api
