// Compares our thread pool with Asio's, and our JSON printer with protobuf's.
// journal/structure.md has the figures.
#include <google/protobuf/util/json_util.h>

#include "base/json.h"
#include "base/pool.h"
#include "proto/api.pb.h"

#include <boost/asio/thread_pool.hpp>

namespace gangway {
namespace {

constexpr size_t kThreads = 8;

double cpu_us(clockid_t clock = CLOCK_PROCESS_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

// The shortest way to await work in an asio::thread_pool.
Task<> run_in(asio::thread_pool& pool, std::function<void()> work) {
  const auto begin = [&](auto resume) {
    asio::post(pool, [&work, resume = std::move(resume)]() mutable {
      work();
      asio::post(loop(), std::move(resume));
    });
  };
  co_await asio::async_initiate<decltype(asio::use_awaitable), void()>(begin, asio::use_awaitable);
}

// Prints the CPU time of a job beyond its work, and how long jobs wait for a thread.
Task<> measure(const char* name, int callers, Duration length,
               std::function<Task<>(std::function<void()>)> submit) {
  constexpr int kJobs = 16'000;
  std::vector<Duration> waits;
  double work_us = 0;
  const double start = cpu_us();
  TaskGroup group;
  for (int i = 0; i < callers; ++i) {
    group.start([&]() -> Task<> {
      for (int job = 0; job < kJobs / callers; ++job) {
        const Time asked = now();
        Time began;
        double took = 0;
        co_await submit([&] {
          began = now();
          took = -cpu_us(CLOCK_THREAD_CPUTIME_ID);
          while (now() < began + length) continue;
          took += cpu_us(CLOCK_THREAD_CPUTIME_ID);
        });
        waits.push_back(began - asked);
        work_us += took;
      }
    });
  }
  co_await group.join();
  std::ranges::sort(waits);
  fmt::print("{} {:2} callers, jobs of {:3} us: {:5.1f} us of CPU a job; wait p50 {} p99 {} us\n",
             name, callers, length / 1us, (cpu_us() - start - work_us) / kJobs,
             waits[kJobs / 2] / 1us, waits[kJobs * 99 / 100] / 1us);
}

Task<> compare_pools() {
  Pool& ours = *new Pool(kThreads, 0, 0);  // its threads are detached
  asio::thread_pool theirs(kThreads);
  for (const auto& [callers, length] : {std::pair(1, 20us), {4, 100us}, {32, 5us}, {32, 100us}}) {
    co_await measure("ours", callers, length, [&](auto work) { return ours.run(work); });
    co_await measure("Asio", callers, length, [&](auto work) { return run_in(theirs, work); });
  }
}

void compare_printers() {
  api::VmList list;
  for (int i = 0; i < 10'000; ++i) {
    api::Vm& vm = *list.add_vms();
    vm.set_name(fmt::format("web-{:04}", i));
    vm.set_epoch(i);
    vm.set_memory_bytes(8 * kGiB);
  }
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = options.preserve_proto_field_names = true;
  const double start = cpu_us();
  const std::string ours = print_json(to_json(list));
  const double middle = cpu_us();
  std::string theirs;
  if (!google::protobuf::util::MessageToJsonString(list, &theirs, options).ok()) return;
  fmt::print("ours     {:.0f} ms {:.150}\n", (middle - start) / 1e3, ours);
  fmt::print("protobuf {:.0f} ms {:.150}\n", (cpu_us() - middle) / 1e3, theirs);
}

}  // namespace
}  // namespace gangway

int main() {
  gangway::run(gangway::compare_pools);
  gangway::compare_printers();
}
