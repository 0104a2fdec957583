#include "agent/nova/scheduler_questions.h"

#include "support/waiting.h"

namespace gangway::agent {
namespace {

// What the coordinator hears if the driver gives that answer, to that question or to another.
std::string heard(Json answer, int other_id = 0) {
  SchedulerQuestions questions;
  proto::AskNovaScheduler question;
  question.set_uuid("the instance");
  question.add_hosts("there");
  question.set_timeout_ms(other_id == 0 ? 30'000 : 200);
  proto::NovaSchedulerAnswer reply;
  std::optional<Error> error;
  run([&]() -> Task<> {
    TaskGroup both;
    both.start([&]() -> Task<> { error = co_await try_await(questions.ask(question), reply); });
    both.start([&]() -> Task<> {
      const Json asked = co_await questions.exchange(Json::object());
      EXPECT_TRUE(questions.has_any());
      EXPECT_EQ(asked["hosts"], Json::array({"there"}));
      const Json call{{"id", asked["id"].get<uint64_t>() + other_id}, {"answer", answer}};
      co_await questions.exchange(call);
    });
    co_await both.join();
  });
  EXPECT_FALSE(questions.has_any());
  return error ? error->what() : reply.accepts_any() ? "accepted" : "refused";
}

TEST(SchedulerQuestions, OnlyTheSchedulersOwnNoIsARefusal) {
  EXPECT_EQ(heard(false), "refused");
  EXPECT_THAT(heard("MessagingTimeout"), testing::HasSubstr("MessagingTimeout"));
  EXPECT_THAT(heard(true, /*other_id=*/1), testing::HasSubstr("no answer"));
}

}  // namespace
}  // namespace gangway::agent
