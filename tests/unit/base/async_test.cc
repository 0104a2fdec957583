#include "base/async.h"

#include <pthread.h>

#include <latch>
#include <thread>

#include "base/pool.h"
#include "support/scratch.h"
#include "support/waiting.h"

namespace gangway {
namespace {

using testing::ElementsAre;

Task<> fail_after(Duration delay, std::string text) {
  co_await sleep(delay);
  throw Error(Error::kNoRoom, "{}", text);
}

TEST(Attempt, ReturnsWhateverWasThrownAsAnError) {
  EXPECT_FALSE(result_of(try_await(sleep(0s))));
  EXPECT_EQ(result_of(try_await(fail_after(0s, "full")))->kind(), Error::kNoRoom);
  const auto foreign = []() -> Task<> { co_await sleep(std::vector<Duration>().at(0)); };
  EXPECT_EQ(result_of(try_await(foreign()))->kind(), Error::kFailed);
}

TEST(Attempt, KeepsAResultOnlyIfThereIsOne) {
  int result = 0;
  EXPECT_FALSE(result_of(try_await(compute().run([] { return 7; }), result)));
  EXPECT_TRUE(result_of(try_await(compute().run([] { return std::stoi("x"); }), result)));
  EXPECT_FALSE(result_of(try_await(compute().run([] { return 8; }))));
  EXPECT_EQ(result, 7);
}

TEST(LoopOnly, IsAsserted) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  CondVar signal;
  EXPECT_DEATH(std::thread([&] { signal.notify(); }).join(), "only the loop may call this");
}

TEST(CondVars, WakeAllWhoWaitAndAreNotRemembered) {
  CondVar signal;
  int woken = 0;
  signal.notify();
  for (int i = 0; i < 3; ++i) {
    spawn("waiting", [&]() -> Task<> {
      co_await signal.wait();
      ++woken;
    });
  }
  result_of(sleep(5ms));
  EXPECT_EQ(woken, 0);
  signal.notify();
  run_until([&] { return woken == 3; });
}

TEST(CondVars, SayWhetherTheConditionCameTrue) {
  CondVar signal;
  EXPECT_FALSE(result_of(signal.until([] { return false; }, now() + 2ms)));
  EXPECT_TRUE(result_of(signal.until([] { return true; }, now() - 1s)));
}

TEST(Semaphores, LetFewInAtATimeInTheOrderOfArrival) {
  Semaphore semaphore(2);
  std::vector<int> entered;
  int inside = 0;
  int most_inside = 0;
  TaskGroup all;
  for (int i = 0; i < 6; ++i) {
    all.start([&, i]() -> Task<> {
      const Semaphore::Permit permit = co_await semaphore.acquire();
      entered.push_back(i);
      most_inside = std::max(most_inside, ++inside);
      co_await sleep(2ms);
      --inside;
      if (i == 0) throw Error(Error::kFailed, "its pass is given back all the same");
    });
  }
  result_of(try_await(all.join()));
  EXPECT_THAT(entered, ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_EQ(most_inside, 2);
}

TEST(TaskGroups, WaitForAllAndThrowTheFirstFailureOnce) {
  TaskGroup group;
  group.start(fail_after(0s, "first"));
  group.start([&]() -> Task<> {
    while (!group.failed()) co_await sleep(1ms);
    group.start(fail_after(5ms, "second"));
  });
  EXPECT_THAT([&] { result_of(group.join()); }, Fails(Error::kNoRoom, "first"));
  EXPECT_EQ(group.running(), 0);
  result_of(group.join());
}

TEST(Pools, ReturnOrThrowWhatTheWorkDoes) {
  EXPECT_NE(result_of(compute().run([] { return std::this_thread::get_id(); })),
            std::this_thread::get_id());
  EXPECT_THAT([] { result_of(blocking().run([] { throw Error(Error::kCorrupt, "bad"); })); },
              Fails(Error::kCorrupt, "bad"));
}

TEST(Pools, RunAsManyJobsAtOnceAsTheyHaveThreads) {
  std::latch all_running(4);
  auto& pool = forever<Pool>(4, 0, 0);
  result_of(pool.for_slices(1, 1, [](size_t, size_t) {}));  // leaves one thread idle
  TaskGroup jobs;
  for (int i = 0; i < 4; ++i) jobs.start(pool.run([&] { all_running.arrive_and_wait(); }));
  result_of(jobs.join());
}

// As when the daemon has reached its limit of tasks, or the host is out of memory.
TEST(Pools, DoTheirWorkWhenNoThreadCanBeStarted) {
  auto& with_one = forever<Pool>(4, 0, 0);
  auto& with_none = forever<Pool>(4, 0, 0);
  result_of(with_one.run([] {}));
  pthread_attr_t usual;
  pthread_attr_t impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, size_t{1} << 60);
  pthread_setattr_default_np(&impossible);
  for (Pool* pool : {&with_one, &with_none}) {
    std::atomic<size_t> done = 0;
    result_of(pool->for_slices(100, 1, [&](size_t, size_t) { ++done; }));
    EXPECT_EQ(done, 100);
  }
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&usual);
  pthread_attr_destroy(&impossible);
}

TEST(Pools, PutUrgentWorkFirst) {
  auto& pool = forever<Pool>(1, 0, 0);
  std::latch urgent_has_run(1);
  std::latch all_queued(1);
  TaskGroup jobs;
  jobs.start(pool.run([&] { all_queued.wait(); }));
  jobs.start(pool.run([&] { urgent_has_run.wait(); }));
  jobs.start(pool.run([&] { urgent_has_run.count_down(); }, Priority::kUrgent));
  result_of(sleep(1ms));
  all_queued.count_down();
  result_of(jobs.join());
}

TEST(Pools, CoverEachSliceOnce) {
  for (const size_t count : {0, 1, 7, 8, 1000}) {
    std::vector<int> visits(count);
    result_of(compute().for_slices(count, 7, [&](size_t begin, size_t end) {
      EXPECT_LE(end - begin, 7);
      for (size_t i = begin; i < end; ++i) ++visits[i];
    }));
    EXPECT_THAT(visits, testing::Each(1));
  }
}

TEST(Pools, LeaveNoSliceRunningWhenOneThrows) {
  std::atomic<int> running = 0;
  const auto work = [&](size_t begin, size_t) {
    if (begin == 5) throw Error(Error::kFailed, "slice 5");
    ++running;
    std::this_thread::sleep_for(1ms);
    --running;
  };
  EXPECT_THAT([&] { result_of(compute().for_slices(100, 1, work)); },
              Fails(Error::kFailed, "slice 5"));
  EXPECT_EQ(running, 0);
}

}  // namespace
}  // namespace gangway
