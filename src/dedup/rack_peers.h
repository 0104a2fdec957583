#pragma once

#include "dedup/index.h"
#include "net/network.h"
#include "proto/rack.pb.h"

namespace gangway::dedup {

// The live hosts of this rack, this one included, as its leader last listed them. Loop only.
class RackPeers {
 public:
  // A claim is usually answered in about a millisecond, and on a busy host in tens.
  static constexpr Duration kLateAfter = 100ms;

  // `changed` is notified whenever `view` has been replaced.
  RackPeers(net::Network& network, const proto::RackView& view, CondVar& changed)
      : network_(network), view_(view), changed_(changed) {}

  const std::string& own_name() const { return network_.identity().name; }
  const proto::RackView& view() const { return view_; }
  CondVar& changed() { return changed_; }
  std::vector<std::string> names() const;
  bool is_live(const std::string& name) const;
  bool is_slow(const std::string& name) const;
  bool has_slow_link(const std::string& name) const;
  // Whether it owes this host a reply, and has sent none for kLateAfter.
  bool is_late(const std::string& name) const;
  bool is_any_late() const;

  // An index in names(), which must not be empty.
  size_t server_of(size_t shard);

  // Waits briefly until this host has that view. Throws Error::kConflict if it does not come.
  Task<> agree_on(uint64_t view);
  // After a failed call: returns when it is worth another try.
  Task<> back_off() { return changed_.wait(now() + 50ms); }

  // `in_bulk` is for a call that is answered with pages.
  template <typename Reply>
  Task<net::WithPayload<Reply>> call(std::string name, const google::protobuf::MessageLite& request,
                                     bool in_bulk = false) {
    const auto debt = note_call(name);
    const net::ConnectionPtr connection = co_await connect(std::move(name));
    co_return co_await (in_bulk ? connection->bulk_lane() : *connection)
        .call_with<Reply>(request, {});
  }

  // The same for a call that this host would make to itself, and can answer without a connection.
  template <typename Reply>
  Task<Reply> call_here(Task<Reply> answer) {
    const auto debt = note_call(own_name());
    co_return co_await std::move(answer);
  }

 private:
  struct Debt {
    size_t calls = 0;
    Time since;  // the first of them, or the latest reply

    bool is_late() const { return now() >= since + kLateAfter; }
  };

  std::shared_ptr<void> note_call(const std::string& name);  // held until the call has ended
  Task<net::ConnectionPtr> connect(std::string name);

  net::Network& network_;
  const proto::RackView& view_;
  CondVar& changed_;
  uint64_t assigned_for_ = 0;
  std::vector<uint16_t> servers_;
  std::map<std::string, Debt> debts_;
};

}  // namespace gangway::dedup
