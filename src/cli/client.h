#pragma once

#include <google/protobuf/message.h>

#include "base/async.h"
#include "net/identity.h"
#include "proto/api.pb.h"

namespace gangway::net {
struct HttpsStream;
}

namespace gangway::cli {

// The client of the coordinator's API. Every request is safe to repeat, so a call tries the control
// hosts in turn until the coordinator answers. It then returns the reply, or throws the
// coordinator's Error. If there is no answer within `give_up_after`, it throws Error::kUnknown.
// Calls block.
class Client {
 public:
  struct Waits {
    Duration reply = 10s;  // for one control host, which may have stopped without a word
    bool for_ever = false;
  };

  Client(const Path& config, Duration give_up_after);
  ~Client();

  // `route` is such as "GET /v1/vms".
  template <typename Reply>
  Reply call(const std::string& route, const google::protobuf::Message& request, Waits waits) {
    Reply reply;
    call(route, request, reply, waits);
    return reply;
  }
  template <typename Reply>
  Reply call(const std::string& route, const google::protobuf::Message& request = api::Empty()) {
    return call<Reply>(route, request, Waits());
  }

  // Writes the reply's body to the file, and returns its length.
  uint64_t download(const std::string& route, const File& file);

  // Is called with the reason when a call has been delayed for a while. By default it prints to
  // standard error.
  std::function<void(const std::string&)> on_delay;

 private:
  struct Exchange;

  void call(const std::string& route, const google::protobuf::Message& request,
            google::protobuf::Message& reply, Waits waits);
  Task<> persist(Exchange& exchange);
  Task<> connect(Duration timeout);
  Task<> ask(Exchange& exchange);

  const Duration give_up_after_;
  std::vector<std::string> addresses_;
  std::optional<net::Credentials> credentials_;
  size_t current_ = 0;  // of addresses_
  std::unique_ptr<net::HttpsStream> stream_;
};

}  // namespace gangway::cli
