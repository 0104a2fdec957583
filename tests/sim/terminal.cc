#include "sim/terminal.h"

#include "sim/fakes/libvirt.h"

namespace gangway::sim {
namespace {

constexpr Duration kMaxReply = 40s;
constexpr Duration kLookEvery = 100ms;  // at whether the daemon has died

Process& desk() {
  static auto* process = new Process(*new Machine{.name = "you"});
  return *process;
}

auto& busy_daemons = *new std::multiset<const Process*>;

struct Exchange {
  bool has_ended = false;
  std::optional<Error> error;
  CondVar ended;
};

}  // namespace

void run_at_desk(std::function<Task<>()> body) {
  world().at(now(), &desk(), [body = std::move(body)] {
    spawn("an administrator", [body]() -> Task<> {
      if (const auto error = co_await try_await(body()))
        violation(fmt::format("an administrator cannot go on: {}", error->what()));
    });
  });
}

void finish_at_desk(std::function<Task<>()> job, std::string_view what) {
  bool is_done = false;
  run_at_desk([&]() -> Task<> {
    co_await job();
    is_done = true;
  });
  require(world().run_until([&] { return is_done; }, 3min), "no progress: {}", what);
}

size_t open_requests() { return std::ranges::count(busy_daemons, false, &Process::dead); }

Task<Terminal::Fate> Terminal::send(Order order) {
  if (now() >= interrupted_at) throw Error(Error::kUnknown, "interrupted");
  asked = {now(), qemus().size()};
  const auto exchange = std::make_shared<Exchange>();
  const Process* daemon = ask_the_coordinator([=](control::Coordinator& coordinator) -> Task<> {
    const auto busy = busy_daemons.insert(world().current);
    exchange->error = co_await try_await(order(coordinator));
    busy_daemons.erase(busy);
    exchange->has_ended = true;
    world().at(now(), &desk(), [exchange] { exchange->ended.notify(); });
  });
  if (daemon == nullptr) co_return Fate::kUnanswered;
  while (!exchange->has_ended) {
    if (now() >= interrupted_at) note("a request outlived its client");
    if (daemon->dead || now() >= std::min(interrupted_at, asked.at + kMaxReply))
      co_return Fate::kUnanswered;
    co_await exchange->ended.wait(std::min(interrupted_at, now() + kLookEvery));
  }
  if (exchange->error && exchange->error->kind() == Error::kUnknown) co_return Fate::kUnanswered;
  if (exchange->error) throw Error(*exchange->error);
  if (!world().one_in(odds_of_loss)) co_return Fate::kAnswered;
  say("loses a reply");
  note("a reply was lost, and its request repeated");
  co_await sleep(world().between(0s, world().one_in(3) ? 15s : 1s));
  co_return Fate::kReplyLost;
}

}  // namespace gangway::sim
