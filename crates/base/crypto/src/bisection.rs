//! Finds the invalid items of a batch whose verification gives only one result.

/// Returns one result for each of `items`. `verify_group` must succeed exactly if every item of its group is valid.
///
/// It is called once if all items are valid. Each invalid item costs at most `2 * log2(items.len())` further calls.
pub fn verify_each<T, E>(
    items: &[T],
    mut verify_group: impl FnMut(&[T]) -> Result<(), E>,
) -> Vec<Result<(), E>> {
    let (mut results, mut groups) = (Vec::with_capacity(items.len()), vec![items]);
    while let Some(group) = groups.pop().filter(|group| !group.is_empty()) {
        match verify_group(group) {
            Ok(()) => results.extend(group.iter().map(|_| Ok(()))),
            Err(error) if group.len() == 1 => results.push(Err(error)),
            Err(_) => {
                let (left, right) = group.split_at(group.len() / 2);
                groups.extend([right, left]);
            }
        }
    }
    results
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_every_subset_of_invalid_items() {
        for (item_count, invalid_mask) in
            (0..7).flat_map(|count| (0..1 << count).map(move |mask| (count, mask)))
        {
            let items = Vec::from_iter(0..item_count);
            let verify_item = |&item: &u32| if invalid_mask >> item & 1 == 0 { Ok(()) } else { Err(item) };
            let mut call_count = 0;
            let results = verify_each(&items, |group| {
                call_count += 1;
                group.iter().try_for_each(verify_item)
            });
            assert_eq!(results, Vec::from_iter(items.iter().map(verify_item)));
            assert!(call_count <= 1 + 6 * u32::count_ones(invalid_mask));
        }
    }
}
