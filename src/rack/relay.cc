#include "rack/relay.h"

#include <set>

namespace gangway::rack {
namespace {

constexpr Duration kSurveyTimeout = 1500ms;
constexpr size_t kMaxLastWorkBytes = 16 * kKiB;

}  // namespace

Task<proto::SurveyReply> relay_survey(proto::Survey request, Hosts hosts,
                                      std::shared_ptr<Uplink> uplink) {
  proto::SurveyHost question;
  *question.mutable_survey() = request;
  proto::SurveyReply all;
  std::set<uint32_t> held, staged;
  const auto take = [&](const std::string& host, const proto::SurveyReply& part) {
    if (part.free_cores().contains(host))
      (*all.mutable_free_cores())[host] = part.free_cores().at(host);
    all.mutable_guests()->MergeFrom(part.guests());
    held.insert(part.held().begin(), part.held().end());
    staged.insert(part.staged().begin(), part.staged().end());
  };
  // A plan can do without some.
  co_await try_await(ask_each<proto::SurveyReply>(hosts, question, kSurveyTimeout, take));
  all.mutable_held()->Add(held.begin(), held.end());
  all.mutable_staged()->Add(staged.begin(), staged.end());
  co_await uplink->spend(Uplink::kOut, wire_size(all));
  co_return all;
}

Task<proto::LastWork> relay_last_work(proto::AskLastWork request, Hosts hosts,
                                      std::shared_ptr<Uplink> uplink) {
  uplink->charge(Uplink::kIn, wire_size(request));
  proto::AskLastWorkOnHost question;
  question.set_list_logs(request.list_logs());
  question.set_list_running(request.list_running());
  if (request.has_only()) *question.mutable_only() = request.only();
  proto::LastWork latest;
  const auto take = [&](const std::string& host, const proto::LastWork& own) {
    if (own.ByteSizeLong() > kMaxLastWorkBytes) return;
    if (request.name_hosts()) latest.add_answered(host);
    for (const proto::LastWork::Log& log : own.logs()) {
      if (request.list_logs()) (*latest.add_logs() = log).set_host(host);
    }
    if (request.list_running() && own.running_size() == 1)
      (*latest.add_running() = own.running(0)).set_host(host);
    if (own.has_ms_ago() && (!latest.has_ms_ago() || own.ms_ago() < latest.ms_ago()))
      latest.set_ms_ago(own.ms_ago());
  };
  co_await try_await(ask_each<proto::LastWork>(hosts, question, kSurveyTimeout, take));
  uplink->charge(Uplink::kOut, wire_size(latest));
  co_return latest;
}

}  // namespace gangway::rack
