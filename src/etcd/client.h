#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "base/async.h"
#include "etcd/catch_up.h"
#include "etcd/hedge.h"
#include "net/identity.h"

namespace gangway::etcd {

class Gateway;

// Counts the store's writing transactions. A key's revision is that of its last write, or 0 if it
// is absent.
using Revision = int64_t;

// Each member's name and its address for clients.
using Members = std::map<std::string, std::string>;

struct Entry {
  std::string key;
  std::string value;
  Revision revision = 0;
  bool damaged = false;  // it fails its checksum, and `value` cannot be parsed (etcd/checksum.h)
  // Where its checksum is. Protocol 5 and other tools write none, so theirs are kept apart.
  enum Checksum { kInside, kApart, kMissing } checksum = kInside;
  bool operator==(const Entry&) const = default;
};

// If every key in `expect` is at its revision, makes the writes. Otherwise reads those keys.
struct Transaction {
  static constexpr size_t kMaxKeys = 128;  // in each of the two; etcd's limit, as is 1.5 MiB

  std::map<std::string, Revision> expect;
  std::map<std::string, std::optional<std::string>> writes;  // no value: remove the key
  std::map<std::string, Revision> expect_at_least;           // these count as part of `expect`
};

struct Outcome {
  bool succeeded = false;
  Revision revision = 0;               // the store's, just afterwards
  std::map<std::string, Entry> found;  // if it did not succeed: every expected key
};

// A client of etcd, through its v3 JSON gateway. It keeps its connections open, asks the leader
// first, and turns to the next member when one fails or is slow. It lives as long as the loop runs.
// Loop only.
//
// etcd 3.4 can serve stale reads after a pause, so only transact() may decide anything. A record
// that is damaged on one member is read from another.
class Client {
 public:
  static constexpr Duration kTimeout = 3s;

  // Begins with the member that bears the certificate's name.
  Client(net::Credentials& credentials, const Members& members);
  ~Client();

  // Always goes through the log, even with nothing to write, so its outcome is never stale.
  // Throws Error::kUnknown if no member answered: it may still take effect, at any later time.
  // It may be sent more than once, so a transaction that did not succeed may have been beaten by
  // its own twin: look at what was found. For the same reason, expect every key that is written.
  Task<Outcome> transact(Transaction transaction, Duration timeout = kTimeout);

  // The next two calls leave out the keys that begin with a tilde. Those are for large values,
  // which are read one at a time, by a transaction that expects them to be absent. Both read
  // the past from other hosts no faster than catch_up.h allows.
  //
  // Hands over the whole store as of one revision, a page at a time, and returns that revision.
  // Two members must agree on it (etcd/witnesses.h). After a timeout, the next call asks for less
  // at once.
  Task<Revision> read_all(std::function<void(std::vector<Entry>)> page);

  // All that one member has at a revision, large values included. Sound members agree on it.
  struct Summary {
    uint32_t checksum = 0;
    size_t damaged = 0;  // records
    bool operator==(const Summary&) const = default;
  };
  Task<Summary> summarise(std::string name, Revision revision);

  struct Change {
    Entry entry;  // its revision is that of the change
    bool removed = false;
  };
  // Hands over every change after a revision, in order and in whole transactions. Ends only by
  // throwing: Error::kNotFound if those changes have been compacted away or are damaged, or
  // Error::kUnknown if the member failed or had nothing to say for `silence`.
  Task<> watch(Revision after, Duration silence, std::function<void(std::vector<Change>)> changes);

  struct MemberHealth {
    std::string name;
    std::string address;
    bool voting = false;   // it answers, has a vote, and knows of a leader
    bool healthy = false;  // and has raised no alarm
    bool leader = false;
    bool learner = false;          // it is rejoining
    std::string last_error;        // why it is not healthy
    bool must_be_removed = false;  // it is revoked, or roll_call() finds its name not configured
    uint64_t database_bytes = 0;
    uint64_t id = 0;
    uint64_t term = 0;
    uint64_t index = 0;  // up to which it has the committed log
  };
  // Asks every member. Takes at most a second, and does not throw.
  Task<std::vector<MemberHealth>> health();
  // The same, but on proof. A member whose disk hangs goes on answering health() from memory, so
  // here it counts as voting only if it serves a linearizable read. Voters that etcd has and the
  // configuration lacks are listed too, as down. Takes at most three seconds, and does not throw.
  Task<std::vector<MemberHealth>> roll_call();

  bool is_revoked(const std::string& member) const;  // by the certificate that it showed last
  size_t members() const { return members_.size(); }
  // The size of the largest member's database, with its history, when health() was last answered.
  uint64_t database_bytes() const { return database_bytes_; }

  // Any other request of etcd's API, to whichever member answers. It may be sent more than once.
  Task<nlohmann::json> call(std::string path, std::string request, Duration timeout = kTimeout);

 private:
  void note_answer(const nlohmann::json& header);
  Task<> find_leader();

  std::vector<std::unique_ptr<Gateway>> members_;
  size_t own_ = 0;  // or the first, if none bears the certificate's name
  size_t watched_;
  Hedge hedge_;
  int entries_in_page_;  // of the next load
  MemberHealth leader_;  // as last found
  Time next_search_{};
  uint64_t database_bytes_ = 0;
  WindowLimiter catching_up_;
};

}  // namespace gangway::etcd
