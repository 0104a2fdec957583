#include "support/twin_writes.h"

#include <set>

#include "etcd/client.h"

#define TRANSACT                                                                                  \
  "_ZN7gangway4etcd6Client8transactENS0_11TransactionENSt6chrono8durationIlSt5ratioILl1ELl100000" \
  "0000EEEE"

namespace gangway {
namespace {

bool is_doubling = false;
std::set<std::string> last_doubled;  // each is the keys of a write
size_t doubled = 0;

}  // namespace

using Transact = Task<etcd::Outcome>(etcd::Client*, etcd::Transaction, Duration);
Transact real_transact asm("__real_" TRANSACT);
Transact wrapped_transact asm("__wrap_" TRANSACT);

Task<etcd::Outcome> wrapped_transact(etcd::Client* client, etcd::Transaction transaction,
                                     Duration timeout) {
  std::string keys;
  for (const auto& [key, value] : transaction.writes) keys += key;
  if (is_doubling && !keys.empty() && last_doubled.erase(keys) == 0) {
    last_doubled.insert(keys);
    doubled += (co_await real_transact(client, transaction, timeout)).succeeded;
  }
  co_return co_await real_transact(client, std::move(transaction), timeout);
}

TwinWrites::TwinWrites() {
  is_doubling = true;
  doubled = 0;
}

TwinWrites::~TwinWrites() { is_doubling = false; }

size_t TwinWrites::count() const { return doubled; }

}  // namespace gangway
