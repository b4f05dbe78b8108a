"""Random ASTERIX items, which a reader must step over."""

from asterix import base


def anything(variation, chance):
    """Return a random value for an item, by libasterix's own description of it."""
    if issubclass(variation, (base.Element, base.Group)):
        return chance.getrandbits(variation.cv_bit_size)
    if issubclass(variation, base.Extended):
        return tuple(2 * chance.getrandbits(6) for _ in range(chance.randint(1, len(variation.cv_items_list))))
    if issubclass(variation, base.Repetitive):
        return [anything(variation.cv_variation, chance) for _ in range(chance.randint(1, 3))]
    if issubclass(variation, base.Explicit):
        return chance.randbytes(chance.randint(0, 9))
    return some_of([item for item in variation.cv_items_list if item], chance, at_least=1)


def some_of(items, chance, at_least=0):
    return {item.cv_name: anything(item.cv_rule.cv_variation, chance)
            for item in chance.sample(items, chance.randint(at_least, len(items)))}
