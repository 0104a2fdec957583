// How a leader passes one of the coordinator's questions on to its hosts.
#pragma once

#include "rack/uplink.h"

namespace gangway::rack {

// With TLS, TCP and IP.
inline uint64_t wire_size(uint64_t bytes) { return bytes * 21 / 20 + 200; }
inline uint64_t wire_size(const google::protobuf::MessageLite& message) {
  return wire_size(message.ByteSizeLong());
}

// Puts the request to these hosts, inside a Question. The Reply has the answers that came in time,
// and is returned once the uplink has room for it. Loop only.
template <typename Reply, typename Question, typename Request>
Task<Reply> relay(Request request, std::vector<net::ConnectionPtr> hosts,
                  std::shared_ptr<Uplink> uplink) {
  using Answer = std::remove_pointer_t<decltype(Reply().add_answers())>;
  uplink->charge(Uplink::kIn, wire_size(request));
  Question question;
  *question.mutable_question() = request;
  Reply all;
  TaskGroup asking;
  for (const net::ConnectionPtr& host : hosts) {
    asking.start([&]() -> Task<> {
      auto answer = co_await host->call<Answer>(question, request.timeout_ms() * 1ms);
      answer.set_host(host->peer().name);
      *all.add_answers() = std::move(answer);
    });
  }
  co_await try_await(asking.join());
  co_await uplink->spend(Uplink::kOut, wire_size(all));
  co_return all;
}

}  // namespace gangway::rack
