#include "agent/gauges.h"

#include <fcntl.h>
#include <openssl/rand.h>

#include <ctime>
#include <thread>

#include "agent/cpu_limit.h"
#include "agent/free_cores.h"
#include "base/cpu_limiter.h"
#include "base/pool.h"
#include "net/tls_socket.h"

namespace gangway::agent {
namespace {

using rack::Gauge;
using Host = proto::RackView::Host;

// A disk or a link may compress what is all zero.
Buffer noise() {
  static const Buffer bytes = [] {
    const Buffer made(kMiB);
    RAND_bytes(made.data(), made.size());
    return made;
  }();
  return bytes;
}

double cap_in_bytes(const rack::Member& member) {
  return member.view().cap_bits_per_second() / 8.0;
}

// Its work is the process's CPU time, in seconds.
class CoresGauge : public Gauge {
 public:
  explicit CoresGauge(const rack::Member& member) : member_(member) {}

  double work_done() const override { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
  // A host that only keeps to the drain's own limit is not slow.
  double ample_speed() const override {
    const auto limit = cpu_limit(member_.view(), usable_cores());
    return limit ? std::min(1.0, limit->cores / 2) : 1;
  }
  // An empty job shows how long the pool's work waits, and a nap how long the whole process does.
  Task<Duration> delay(Hosts) override {
    const double used = work_done() - std::exchange(work_at_last_look_, work_done());
    if (used < 0.002) co_return 0s;  // it is idle
    const Time began = now();
    if (!job_began_) {
      job_began_ = began;
      spawn("timing a job", [this]() -> Task<> {
        co_await compute().run([] {});
        last_job_took_ = job_took_ = now() - *std::exchange(job_began_, std::nullopt);
      });
    }
    co_await sleep(kNap);
    co_return std::max({now() - began - kNap, job_began_ ? now() - *job_began_ : 0s,
                        std::exchange(job_took_, 0s)});
  }
  // libvirtd and QEMU wake dozens of times in a pause, at this priority.
  Task<Duration> wait_on_waking(Duration span) override {
    co_return co_await blocking().run([span] {
      const Time began = now();
      int naps = 0;
      for (; naps == 0 || now() < began + span; ++naps) std::this_thread::sleep_for(kNap);
      return (now() - began) / naps - kNap;
    });
  }
  // The loop is one thread, and the pools have limits of their own.
  bool was_saturated() override {
    const Duration span = now() - std::exchange(asked_at_, now());
    const Duration loop = thread_cpu_time();
    const Duration job = std::exchange(last_job_took_, 0s);
    free_cores_.look();
    return loop - std::exchange(loop_time_, loop) > kBusy * span || job > kNap ||
           free_cores_.lately().value_or(usable_cores()) < (1 - kBusy) * usable_cores();
  }

  double probe_size() const override { return 0.1; }
  Task<Step> prepare_load(Host) override {
    co_return [] {
      return compute().run([] {
        for (const Time end = now() + 1ms; now() < end;) continue;
      });
    };
  }

 private:
  static constexpr Duration kNap = 10ms;
  static constexpr double kBusy = 0.75;  // from this share of the time, work queues

  const rack::Member& member_;
  std::optional<Time> job_began_;
  Duration job_took_{}, last_job_took_{};
  Time asked_at_ = now();
  Duration loop_time_{};
  FreeCores free_cores_;
  double work_at_last_look_ = 0;
};

// Its work is the bytes that are written to the vault's disk.
class DiskGauge : public Gauge {
 public:
  DiskGauge(const rack::Member& member, const vault::Vault& vault)
      : member_(member), vault_(vault) {}

  double work_done() const override { return vault_.disk().bytes_written + probed_bytes_; }
  double ample_speed() const override { return cap_in_bytes(member_); }
  Task<Duration> delay(Hosts) override { co_return vault_.disk().delay(); }

  double probe_size() const override { return 16 * kMiB; }
  // Each load writes the same blocks of a nameless file again and again, so it takes little room.
  Task<Step> prepare_load(Host) override {
    co_return [this, file = std::make_shared<std::optional<File>>()] { return write(*file); };
  }

 private:
  static constexpr Duration kLongestFirstStep = 300ms;  // as long as a probe

  Task<> write(std::optional<File>& file) {
    const Buffer bytes = noise();
    const size_t done = co_await vault::disk_threads().run([&] {
      size_t written = bytes.size();
      if (file) {
        file->write_at(0, bytes.span());
      } else {
        file = File::open(vault_.directory(), O_TMPFILE | O_WRONLY);
        fcntl(file->descriptor(), F_SETFL, O_DIRECT);  // as for a log
        written = write_in_growing_pieces(*file, bytes);
      }
      file->sync();
      return written;
    });
    probed_bytes_ += done;
  }

  // Stops early on a very slow disk. The logs' writes would queue behind the rest for so long that
  // the disk would seem to hang.
  static size_t write_in_growing_pieces(const File& file, const Buffer& bytes) {
    size_t written = 0;
    for (const Time end = now() + kLongestFirstStep; written < bytes.size() && now() < end;) {
      const size_t size =
          std::clamp<size_t>(3 * written, vault::kBlockSize, bytes.size() - written);
      file.write_at(written, bytes.span().subspan(written, size));
      written += size;
    }
    return written;
  }

  const rack::Member& member_;
  const vault::Vault& vault_;
  uint64_t probed_bytes_ = 0;
};

// Its work is the bytes that are sent and received.
class LinkGauge : public Gauge {
 public:
  explicit LinkGauge(rack::Member& member) : member_(member), network_(member.network()) {
    network_.router().on<proto::Echo>(net::Allow::kOwnRack,
                                      [](auto&, net::Call& call) -> Task<proto::Done> {
                                        call.reply_payload = std::move(call.payload);
                                        co_return proto::Done();
                                      });
  }

  double work_done() const override { return net::bytes_sent_and_received(); }
  double ample_speed() const override { return 2 * cap_in_bytes(member_); }
  Task<Duration> delay(Hosts neighbours) override {
    const double traffic = work_done() - std::exchange(work_at_last_look_, work_done());
    if (neighbours.empty() || traffic < kEchoBytes / 4.0) co_return 0s;  // no queue can have formed
    // Two take turns, since the delay may be the neighbour's.
    const Host& neighbour = neighbours[++pings_ % std::min<size_t>(neighbours.size(), 2)];
    const auto connection = co_await network_.shared(neighbour.name(), neighbour.address());
    const Time began = now();
    co_await try_await(echo(connection, 0, kLongestPing));
    co_return now() - began;
  }

  double probe_size() const override { return 32 * kMiB; }
  // Each load has a new connection, so that it holds up no other calls.
  Task<Step> prepare_load(Host neighbour) override {
    if (neighbour.name() == member_.name())
      throw Error(Error::kConflict, "it has no other neighbour");
    const auto connection = co_await network_.dial(neighbour.name(), neighbour.address());
    const std::shared_ptr<void> closer(nullptr,
                                       [connection](void*) { connection->close("probed"); });
    co_return [this, connection, closer] {
      return echo(connection, kEchoBytes, network_.failure_timeout());
    };
  }

 private:
  static constexpr size_t kEchoBytes = 256 * kKiB;
  static constexpr Duration kLongestPing = 50ms;

  static Task<> echo(net::ConnectionPtr connection, size_t bytes, Duration timeout) {
    const proto::Echo request;
    co_await connection->call_with<proto::Done>(request, noise().slice(0, bytes), timeout);
  }

  const rack::Member& member_;
  net::Network& network_;
  size_t pings_ = 0;
  double work_at_last_look_ = 0;
};

}  // namespace

rack::Gauges make_gauges(rack::Member& member, const vault::Vault& vault) {
  rack::Gauges gauges;
  gauges[proto::SLOW_CORES] = std::make_unique<CoresGauge>(member);
  gauges[proto::SLOW_DISK] = std::make_unique<DiskGauge>(member, vault);
  gauges[proto::SLOW_LINK] = std::make_unique<LinkGauge>(member);
  return gauges;
}

}  // namespace gangway::agent
