//! A field that a checkpoint leaves out.

use hawser_format::{Format, Reader, Shape, Unreadable, Writer};

/// Is written as nothing, and read back as the default.
#[derive(Clone, Default)]
pub struct Transient<T>(pub T);

impl<T: Default> Format for Transient<T> {
    const SHAPE: Shape = Shape::Tuple(&[]);

    fn write(&self, to: &mut Writer) {
        to.begin_array(0);
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        from.begin_array(0).map(|()| Self::default())
    }
}
