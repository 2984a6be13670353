#include "offline/rebuild.h"

#include <fmt/format.h>

#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"
#include "client/reader/public_forms.h"
#include "folder/cluster_folder.h"
#include "global/leader/history.h"
#include "ledger/parts.h"
#include "offline/stripe_replay.h"
#include "proto/agreement.pb.h"

namespace headwater {
namespace {

constexpr std::uint64_t kRecentVersions = 1024;

std::uint64_t LedgerSize(const JournalContents& journal) {
  return journal.snapshot.index + journal.manifests.size();
}

// Empty if the disk lacks it.
std::string_view EntryOf(const JournalContents& journal, std::uint64_t index) {
  if (index > journal.snapshot.index)
    return journal.manifests.at(index - journal.snapshot.index - 1);
  const auto older = journal.salvaged.find(index);
  return older == journal.salvaged.end() ? std::string_view() : older->second;
}

class Rebuilder {
 public:
  explicit Rebuilder(const std::vector<const StoppedDisk*>& disks)
      : stripes_(disks.front()->owner.stripes) {
    const StoppedDisk* head = nullptr;
    for (const StoppedDisk* disk : disks) {
      for (const std::string& damage : disk->damage) Note(disk->owner.stripe, damage);
      if (disk->owner.stripe == 0 &&
          (head == nullptr || LedgerSize(disk->contents) > LedgerSize(head->contents))) {
        head = disk;
      }
    }
    if (head != nullptr) {
      ReadLedger(head->contents);
      ReadVote(head->contents.acceptor);
      ListParts();
    }
    std::map<std::uint64_t, std::set<StripeId>> kept_by;
    for (const StoppedDisk* disk : disks) {
      const StripeReplay& replay =
          all_replays_.emplace(disk->owner.stripe, StripeReplay(*disk, ledger_))->second;
      for (const auto& [version, kept] : *kept_) {
        if (replay.Rebuilds(version)) kept_by[version].insert(disk->owner.stripe);
      }
      StripeReplay& best = replays_.try_emplace(disk->owner.stripe, replay).first->second;
      if (replay.versions().end() > best.versions().end()) best = replay;
    }
    for (StripeId stripe = 0; stripe < stripes_; ++stripe) {
      if (!replays_.contains(stripe)) result_.missing.push_back(stripe);
    }
    for (const auto& [version, kept] : *kept_) {
      if (!kept.has_payload() || kept_by[version].size() == replays_.size()) continue;
      result_.lacks_kept.push_back(version);
      if (ledger_.tip().Protects(kept)) result_.problems.push_back("it lacks " + NameKept(kept));
    }
  }

  Rebuilt Run(bool with_model) && {
    const std::optional<std::uint64_t> to_export = with_model ? NewestChosen() : std::nullopt;
    if (to_export) weights_.reserve(ledger_.layout()->values());
    for (const auto& [stripe, replay] : replays_) {
      for (const std::string& problem : replay.problems()) Note(stripe, problem);
      const auto take = [&](const GlobalModel& model) { Take(model, to_export); };
      Status status = replay.Run(take);
      if (status.ok() && to_export && *to_export < replay.versions().first)
        status = Rebuilding(stripe, *to_export)->Until(*to_export).Run(take);
      if (!status.ok()) Note(stripe, status.error().message);
    }
    for (const auto& [number, digests] : shard_digests_) {
      if (digests.size() != ledger_.layout()->shards()) continue;
      const Version version{number, DigestOfParts(digests)};
      if (ledger_.Attested(number).value_or(version.digest) != version.digest) {
        result_.problems.push_back(fmt::format(
            "the payloads give other weights for version {} than the ledger records; they may be "
            "another stripe's",
            number));
        result_.versions.clear();
        result_.model.reset();
        break;
      }
      result_.versions.push_back(version);
      if (number != to_export) continue;
      result_.model = ModelOf(version, *ledger_.layout(), weights_);
      result_.model->tensors = ledger_.TensorsToExport();
      if (ledger_.TakesConstants()) result_.late_constants = ledger_.constants();
    }
    return std::move(result_);
  }

 private:
  void Note(StripeId stripe, const std::string& problem) {
    result_.problems.push_back(stripes_ == 1 ? problem
                                             : fmt::format("stripe {}: {}", stripe, problem));
  }

  void ReadLedger(const JournalContents& journal) {
    const auto read_back = [&journal](std::uint64_t first_index, std::uint64_t count) {
      std::vector<std::string> entries(count);
      for (std::string& entry : entries) entry = EntryOf(journal, first_index++);
      return entries;
    };
    Status loaded = ledger_.Resume({.snapshot = journal.snapshot, .chapters = journal.chapters});
    if (loaded.ok()) loaded = ledger_.Load(journal.manifests, read_back);
    if (!loaded.ok()) {
      result_.problems.push_back(fmt::format("the ledger's chain breaks at entry {}: {}",
                                             ledger_.size() + 1, loaded.error().message));
    }
    result_.ledger_size = ledger_.size();
    result_.lacked_chapters = ledger_.lacked_chapters().size();
    result_.chosen_version = ledger_.version();
    kept_ = ledger_.tip().kept;
  }

  // A vote on an entry that has been decided since no longer follows the ledger.
  void ReadVote(const std::string& acceptor) {
    proto::AcceptorRecord record;
    if (!record.ParseFromString(acceptor)) {
      result_.problems.emplace_back("the acceptor's record is malformed");
    } else if (const proto::Manifest vote = ManifestOf(record.accepted().manifest());
               ledger_.Admits(vote).ok()) {
      ledger_.Append(vote, record.accepted().manifest());
    }
  }

  void ListParts() {
    const std::uint64_t end = ledger_.tip().versions;
    for (std::uint64_t version = end - std::min(end, kRecentVersions); version < end; ++version) {
      const Result<proto::Manifest> manifest = ledger_.Read(ledger_.IndexOf(version));
      if (!manifest.ok()) continue;
      const proto::PayloadRef& payload = manifest->payload();
      for (StripeId stripe = 0; stripe < stripes_; ++stripe) {
        result_.parts[version].push_back(FromProto(PartOf(payload, stripe).digest()));
      }
    }
  }

  // A machine that was replaced may have an old version that its successor has yet to fetch.
  [[nodiscard]] const StripeReplay* Rebuilding(StripeId stripe, std::uint64_t version) const {
    for (auto [each, end] = all_replays_.equal_range(stripe); each != end; ++each) {
      if (each->second.Rebuilds(version)) return &each->second;
    }
    return nullptr;
  }

  // The newest chosen version that every stripe rebuilds. If one is far behind, that is a kept one.
  [[nodiscard]] std::optional<std::uint64_t> NewestChosen() const {
    if (!result_.chosen_version || !result_.missing.empty()) return std::nullopt;
    std::uint64_t end = *result_.chosen_version + 1;
    for (const auto& [stripe, replay] : replays_) end = std::min(end, replay.versions().end());
    const auto rebuilds = [&](const auto& each) {
      return Rebuilding(each.first, end - 1) != nullptr;
    };
    while (end > 0 && !std::ranges::all_of(replays_, rebuilds)) --end;
    return end == 0 ? std::nullopt : std::optional(end - 1);
  }

  // Stripes come in order, so their shards and values line up.
  void Take(const GlobalModel& model, std::optional<std::uint64_t> to_export) {
    const std::uint64_t number = model.version().value().number;
    std::ranges::copy(model.shard_digests(), std::back_inserter(shard_digests_[number]));
    if (number != to_export) return;
    weights_.insert(weights_.end(), model.weights().begin(), model.weights().end());
  }

  const std::uint32_t stripes_;
  Ledger ledger_;  // With the undecided manifest at its end, if there is one.
  std::shared_ptr<const KeptVersions> kept_ = ledger_.tip().kept;  // Without that manifest.
  std::multimap<StripeId, StripeReplay> all_replays_;
  std::map<StripeId, StripeReplay> replays_;                    // Those that go furthest.
  std::map<std::uint64_t, std::vector<Digest>> shard_digests_;  // By version.
  Floats weights_;
  Rebuilt result_;
};

// Starts differ in their origin. Those of earlier releases may not, but of two ledgers of one
// start, one begins with the other.
bool AreOfOneRun(const StoppedDisk& left, const StoppedDisk& right) {
  const Digest& ours = left.owner.origin.authority;
  const Digest& theirs = right.owner.origin.authority;
  if (ours != theirs && ours != Digest() && theirs != Digest()) return false;
  for (std::uint64_t index = std::min(LedgerSize(left.contents), LedgerSize(right.contents));
       index > 0; --index) {
    const std::string_view one = EntryOf(left.contents, index);
    const std::string_view other = EntryOf(right.contents, index);
    if (!one.empty() && !other.empty() && one != other) return false;
  }
  return true;
}

using Copies = std::multimap<StripeId, Path>;

Status AddCopies(const Copies& copies, std::vector<FoundStore>& stores) {
  for (const auto& [stripe, folder] : copies) {
    std::optional<DiskOwner> owner;
    if (!stores.empty()) owner.emplace(stores.front().disk.owner).stripe = stripe;
    if (owner && stripe >= owner->stripes) {
      return Error{ErrorCode::kInvalid, fmt::format("{} is of stripe {}, which this hub lacks",
                                                    folder.string(), stripe)};
    }
    Result<StoppedDisk> disk = Store::InspectCopy(folder, owner);
    HW_TRY(disk);
    stores.push_back({.folder = folder, .disk = *std::move(disk)});
  }
  return {};
}

}  // namespace

Rebuilt Rebuild(const std::vector<const StoppedDisk*>& disks, bool with_model) {
  return Rebuilder(disks).Run(with_model);
}

Result<std::vector<FoundStore>> InspectHub(const std::vector<std::string>& folders,
                                           TakenCopies taken) {
  std::vector<FoundStore> stores;
  Copies copies;
  for (const std::string& folder : folders) {
    if (const std::optional<StripeId> stripe = StripeOfCopy(folder);
        stripe && !Exists(Path(folder) / kAcceptorFile)) {
      if (taken == TakenCopies::kNone) {
        return Error{ErrorCode::kInvalid,
                     folder + " is a copy of a stripe, which only `headwater verify` reads"};
      }
      copies.emplace(*stripe, folder);
      continue;
    }
    auto found = InspectMachine(folder);
    for (StripeId stripe = 0; taken == TakenCopies::kNamedAndOfSpares && found.ok() &&
                              found->empty() && stripe < kMaxStripes;
         ++stripe) {
      if (Exists(CopyIn(folder, stripe))) copies.emplace(stripe, CopyIn(folder, stripe));
    }
    if (!found.ok() && found.error().code == ErrorCode::kNotFound) {
      if (folders.size() == 1) return found.error();
      fmt::print(stderr, "{} holds no stripe\n", folder);
      continue;
    }
    HW_TRY(found);
    std::ranges::move(*found, std::back_inserter(stores));
  }
  HW_TRY(AddCopies(copies, stores));
  if (stores.empty()) return Error{ErrorCode::kNotFound, "no disk that was named holds a stripe"};
  const DiskOwner& first = stores.front().disk.owner;
  for (const FoundStore& store : stores) {
    const DiskOwner& owner = store.disk.owner;
    if (owner.run == first.run && owner.region == first.region && owner.stripes == first.stripes) {
      continue;
    }
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} and {} are disks of different hubs; name one hub at a time",
                             stores.front().folder.string(), store.folder.string())};
  }
  for (auto store = stores.begin(); store != stores.end(); ++store) {
    for (const FoundStore& other : std::span(stores.begin(), store)) {
      if (AreOfOneRun(other.disk, store->disk)) continue;
      return Error{ErrorCode::kInvalid,
                   fmt::format("{} and {} are disks of different runs, which were both named {:?}; "
                               "leave out those of the earlier one",
                               other.folder.string(), store->folder.string(), first.run)};
    }
  }
  return stores;
}

}  // namespace headwater
