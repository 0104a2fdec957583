#pragma once

#include <atomic>
#include <span>

#include "dedup/index.h"
#include "stream.h"

namespace gangway::bench {

// Zeroed memory that stays shared across fork(), and is not counted as any process's own.
MutableBytes map_shared(size_t bytes);
void unmap_shared(MutableBytes memory);

template <typename T>
class Shared {
 public:
  explicit Shared(size_t count) : memory_(map_shared(count * sizeof(T))) {}
  Shared(const Shared&) = delete;
  ~Shared() { unmap_shared(memory_); }

  std::span<T> all() const {
    return {reinterpret_cast<T*>(memory_.data()), memory_.size() / sizeof(T)};
  }
  T& operator[](size_t i) const { return all()[i]; }

 private:
  MutableBytes memory_;
};

// Times, to within 5%.
class Histogram {
 public:
  void note(Duration time);
  void add(const Histogram& other);
  Duration quantile(double share) const;

 private:
  std::array<uint64_t, 400> counts_{};
};

// What one host counted.
struct Figures {
  uint64_t zero_pages = 0;
  uint64_t pages_on_host = 0;
  uint64_t claims = 0;
  uint64_t claims_served = 0;
  uint64_t messages_served = 0;
  uint64_t grown_bytes = 0;  // of its own memory, while claims were made
  double cpu_seconds = 0;
  Time began;
  Time ended;
  Duration refill{};
  Histogram batches;
};

// Hears every answer that any host gets, and shares nothing with the index.
class Referee {
 public:
  static constexpr size_t kMaxHosts = 127;

  explicit Referee(PageId ids) : verdicts_(ids) {}

  // `granted` if the holder itself was told that the page is its to bring.
  void note(PageId page, size_t holder, bool granted);

  struct Ruling {
    uint64_t distinct = 0;
    uint64_t never_granted = 0;
    uint64_t granted_again = 0;
    uint64_t wrong_holders = 0;
  };
  Ruling rule() const;

 private:
  static constexpr uint8_t kGranted = 0x80;

  Shared<std::atomic<uint8_t>> verdicts_;  // kGranted, and the holder from 1
  Shared<std::atomic<uint64_t>> granted_again_{1};
  Shared<std::atomic<uint64_t>> wrong_holders_{1};
};

// Stands for the hosts' vaults: the fingerprints that each has, by share.
class Vaults {
 public:
  Vaults(size_t hosts, size_t max_on_host);

  void add(size_t host, page::Fingerprint fingerprint);
  std::span<const page::Fingerprint> list(size_t host, size_t share) const;

 private:
  const size_t room_;  // in one share of one host
  Shared<page::Fingerprint> fingerprints_;
  Shared<uint32_t> counts_;
};

// All that the hosts of one rack, each a process, have in common besides their sockets.
struct Board {
  Board(size_t hosts, const Fleet& fleet);

  std::atomic<size_t>& arrivals() const { return meeting[0]; }

  Shared<Figures> figures;
  Shared<std::atomic<size_t>> meeting{1};
  Referee referee;
  Vaults vaults;
};

}  // namespace gangway::bench
