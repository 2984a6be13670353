// The last models that one stripe's P has been, across shifts, and the differences between them.
#pragma once

#include <compare>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "region/update.h"

namespace headwater::regional {

// As in proto::ModelLabel.
struct ModelName {
  std::uint64_t hub_nonce = 0;
  std::uint64_t round = 0;

  auto operator<=>(const ModelName&) const = default;
};

// What one rank has of a stripe.
struct HeldModel {
  ModelName model;
  std::uint64_t share = 0;  // As Share::checksum.

  auto operator<=>(const HeldModel&) const = default;
};

struct Difference {
  std::shared_ptr<const EncodedModel> codes;
  int bits = 0;
};

class ModelTrail {
 public:
  // P follows from no model any more.
  void Clear() { models_.clear(); }
  // P is new. If ranks gave it, each of them holds its own share of it.
  void Begin(const ModelName& name, std::vector<HeldModel> givers = {});
  // These two require that it has begun. After the first, P has one more name.
  void Rename(const ModelName& name) { models_.back().names.push_back(name); }
  void Add(const ModelName& name, Difference difference);

  [[nodiscard]] bool empty() const { return models_.empty(); }
  [[nodiscard]] bool Has(const HeldModel& held) const { return Find(held) != models_.end(); }
  // The differences that lead from one to the other, unless they are larger than the model.
  [[nodiscard]] std::optional<std::deque<Difference>> Between(const HeldModel& from,
                                                              const ModelName& to) const;

 private:
  struct Model {
    std::vector<ModelName> names;
    std::vector<HeldModel> givers;  // If they were at different rounds.
    Difference difference;          // From the model before it.
  };

  [[nodiscard]] std::deque<Model>::const_iterator Find(const HeldModel& held) const;

  std::deque<Model> models_;
};

}  // namespace headwater::regional
