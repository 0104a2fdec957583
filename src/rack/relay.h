// How a leader passes one of the coordinator's questions on to its hosts. Loop only.
#pragma once

#include "rack/uplink.h"

namespace gangway::rack {

// With TLS, TCP and IP.
inline uint64_t wire_size(uint64_t bytes) { return bytes * 21 / 20 + 200; }
inline uint64_t wire_size(const google::protobuf::MessageLite& message) {
  return wire_size(message.ByteSizeLong());
}

using Hosts = std::vector<net::ConnectionPtr>;

// Asks all these hosts at once, and calls `take` with each host's name and answer as that comes.
// When all calls have ended, it throws the first failure.
template <typename Answer>
Task<> ask_each(Hosts hosts, const google::protobuf::MessageLite& question, Duration timeout,
                std::function<void(const std::string&, Answer)> take) {
  TaskGroup asking;
  for (const net::ConnectionPtr& host : hosts) {
    asking.start([&]() -> Task<> {
      take(host->peer().name, co_await host->call<Answer>(question, timeout));
    });
  }
  co_await asking.join();
}

// Puts the request to these hosts, inside a Question. The Reply has the answers that came in time,
// and is returned once the uplink has room for it.
template <typename Reply, typename Question, typename Request>
Task<Reply> relay(Request request, Hosts hosts, std::shared_ptr<Uplink> uplink) {
  using Answer = std::remove_pointer_t<decltype(Reply().add_answers())>;
  uplink->charge(Uplink::kIn, wire_size(request));
  Question question;
  *question.mutable_question() = request;
  Reply all;
  const auto take = [&](const std::string& host, Answer answer) {
    (*all.add_answers() = std::move(answer)).set_host(host);
  };
  co_await try_await(ask_each<Answer>(hosts, question, request.timeout_ms() * 1ms, take));
  co_await uplink->spend(Uplink::kOut, wire_size(all));
  co_return all;
}

// These two merge the answers that came in time.
Task<proto::SurveyReply> relay_survey(proto::Survey request, Hosts hosts,
                                      std::shared_ptr<Uplink> uplink);
Task<proto::LastWork> relay_last_work(proto::AskLastWork request, Hosts hosts,
                                      std::shared_ptr<Uplink> uplink);

}  // namespace gangway::rack
