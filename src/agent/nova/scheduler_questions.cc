#include "agent/nova/scheduler_questions.h"

namespace gangway::agent {
namespace {

constexpr size_t kMaxOpen = 64;
constexpr Duration kLongestAnswer = 30s;
constexpr Duration kWaitForNext = 2s;  // a dry run's next question then needs no poll

}  // namespace

Task<proto::NovaSchedulerAnswer> SchedulerQuestions::ask(proto::AskNovaScheduler question) {
  if (open_.size() >= kMaxOpen) throw Error(Error::kConflict, "too many questions are open");
  const Time deadline = now() + std::min<Duration>(question.timeout_ms() * 1ms, kLongestAnswer);
  const uint64_t id = ++last_id_;
  const Open& open = open_[id] = {std::move(question)};
  changed_.notify();
  co_await changed_.until([&] { return open.answer.has_value(); }, deadline);
  const Json answer = open.answer.value_or("no answer");
  open_.erase(id);
  if (!answer.is_boolean())
    throw Error(Error::kUnknown, "asking Nova's scheduler: {:.200}", answer.dump());
  proto::NovaSchedulerAnswer reply;
  reply.set_accepts_any(answer.get<bool>());
  co_return reply;
}

Task<Json> SchedulerQuestions::exchange(Json call) {
  if (call["id"].is_number_unsigned() && open_.contains(call["id"].get<uint64_t>())) {
    open_[call["id"].get<uint64_t>()].answer = call["answer"];
    changed_.notify();
  }
  const auto next = [&] {
    return std::ranges::find_if(open_, [](auto& each) { return !each.second.answer; });
  };
  if (!co_await changed_.until([&] { return next() != open_.end(); }, now() + kWaitForNext))
    co_return Json::object();
  const auto& [id, open] = *next();
  const std::vector<std::string> hosts(open.question.hosts().begin(), open.question.hosts().end());
  co_return Json{{"id", id}, {"instance", open.question.uuid()}, {"hosts", hosts}};
}

}  // namespace gangway::agent
